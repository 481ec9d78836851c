# A text that its owner offered again was cached by one replica only

- **Found by** a model checking a record of clients' requests (`offered-text-one-copy`).
- **How it showed.** A post was unhidden, and read just before its owner offered the text. One lost disk then lost the text.
- **Cause.** A replica passed an offered text on only if that very call had fetched it. A reader's call had, and cached it there alone.
- **Fix.** Every text of an offer is passed on, as the parts of files already were, and to the shard's lenders too.
- **Test.** `bodies::an_offer_reaches_every_replica_*`.
- **Cost.** An offer of texts that are cached already sends them to the other replicas again.
