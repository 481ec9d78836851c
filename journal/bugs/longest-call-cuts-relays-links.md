# A call of exactly 1 MiB cut a relay's links to every node

- **Found by:** a model testing the core.
- **How it showed:** A client with no pass sent such a call twice a second, and nearly all of another reader's slow calls through that relay failed.
- **Cause:** The relay encodes a call again under a token of its own, which can be longer. The node closed the shared link at the oversized message, and the relay then tried the same call on the next node.
- **Fix:** Whoever passes a call on measures it as it would be sent, and refuses it to its caller alone if it would not fit.
- **Test:** `the_longest_call_does_not_cut_a_relays_link`.
- **Cost:** Each call that is passed on is encoded twice, and one within a few bytes of the limit has to be split.
