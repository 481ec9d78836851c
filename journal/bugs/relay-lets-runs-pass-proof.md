# Through a relay, a client's runs passed its proof of a loss

- **Found by** a model reading the relay's code, as a lead. It then repeated in a test with real nodes and relays.
- **How it showed.** All nodes went back to images. A client sent `#seen` and then its backlog through a relay, and the backlog was decided on the old log instead of being told to retry.
- **Cause.** A node holds back only the runs of the connection that showed the proof. The relay sent proofs over its shared link, and runs over the client's own connection upstream.
- **Fix.** The relay also sends each `#seen` on the client's own connection, in order. Until the client writes, the relay only holds them.
- **Test.** `a_backlog_cannot_pass_the_proof_that_went_before_it_through_relays`, with two relays in a chain.
- **Cost.** A relay holds up to 64 KiB of proofs for a client that has not written, and past that opens its connection upstream. A node judges each writer's proofs, as it does with no relay.
