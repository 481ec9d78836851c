# An emptied node's questions outweighed the texts that it asked for

- **Found by** a model testing the nodes.
- **How it showed.** Behind 2 Mbit/s, with a log of 6 MB and 40,000 texts of 3.3 MB in all, a real node was ready after 96 s. It had taken 16.4 MB and sent 12.7 MB.
  With 100,000 posts whose texts no node had, it had sent 34.8 MB after 201 s, and was not ready.
- **Cause.** `Borrow` named each text in about 300 bytes, to each fellow in turn, and the reply repeated its address. The log itself came once.
- **Fix.** A name is the edit and the size, packed in 33 bytes, and the reply has only the bytes in that order. The lender no longer hashes what it lends, since the borrower must anyway.
- **Measured** with `workloads/overload/thin-refill.toml`, whose log is 9 MB, once each:

| | Texts a second | Sent for each, bytes | Ready after, s | Live edits' p99, ms |
|---|---|---|---|---|
| Before | 280 | 260 | Not before the line was restored, at 113 | 18 |
| After | 1,900 | 35 | 61 | 26 |

  The line needs 51 s for those 12.7 MB. The rest is mostly the turn between a question and its answer, since one shard has one batch on the way.
- **Not built.** Naming a range of entries would cost nothing for each text. But a lender may have no state that it can answer from, so it could not tell which texts those are.
