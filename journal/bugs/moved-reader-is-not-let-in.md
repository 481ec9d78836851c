# Open: a reader who moves is not let in while its shard applies slowly

- **Found by** one run of [a trace](../readers-behind.md#the-traces). The leader was cut off, and one of the two replicas that were left got almost no time to apply. It was not repeated.
- **How it showed.** One reader of 20 reached a retraction after 36.9 s.
- **Cause,** inferred from counts. The shard still acknowledged edits, but applied them many seconds after their commit. A confirmation waits for all that is committed to be applied, and is given up after five seconds, so hardly any succeeded.
  Readers who stayed kept getting frames. One changed relay at second 22, and a private group lets nobody in without a confirmed head. Confirmations came back at second 57.
- **Not fixed.** Such a view now shows no texts after 26 s, but it has not reached the retraction. A jump needs a confirmed head too.
  Either a confirmation must last for as long as its shard applies, or a client that still gets frames must not move for want of heads.
