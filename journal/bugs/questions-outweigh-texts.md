# An emptied node's questions outweighed the texts that it asked for

- **Found by** a model testing the nodes.
- **How it showed.** Behind 2 Mbit/s, with a log of 6 MB and 40,000 texts of 3.3 MB in all, a real node was ready after 96 s. It had taken 16.4 MB and sent 12.7 MB.
  With 100,000 posts whose texts no node had, it had sent 34.8 MB after 201 s, and was not ready.
- **Cause.** `Borrow` named each text in about 300 bytes, to each fellow in turn, and the reply repeated its address. The log itself came once.
- **Fix.** None yet.
