# A peer brought no texts for a group's 17th channel or a later one

- **Found by** a model testing the clients.
- **Cause.** Pages and bodies were asked for only in the first 16 channels by number, closed ones included.
- **Fix.** Bodies are asked for in all channels together, each one's newest first. The taker names up to 64 channels whose pages it lacks, open ones first, and the rest in later syncs.
- **Test:** e2e `carriers::a_peer_brings_the_texts_of_every_channel`.
- **Cost.** An optional field in the peers' `view` question. An older peer ignores it.
