# A reader who moved was not let in while its shard applied slowly

- **Found by** one run of [a trace](../readers-behind.md#the-traces). The leader was cut off, and one of the two replicas that were left got almost no time to apply.
- **How it showed.** One reader of 20 reached a retraction after 36.9 s. It had changed relay, and a private group lets nobody in without a confirmation.
- **Cause.** A confirmation waits for all that is committed to be applied. Consensus gave it up after two seconds, the server after five, and a reply was stale after ten.
  A read that had waited for one queue of commands then stood behind the next on its apply thread. So a shard that saved each edit nine seconds after its commit let nobody in, for as long as that lasted.
- **Fix.** A read that a majority has confirmed waits up to 20 s while its shard applies, and then passes the commands that came since. The check that lets a reader into a private group's feed has a read of its own, which it awaits for 18 s.
  It must be confirmed after it came, but need not be fresh, since the feed shuts out whoever loses access later. Nothing else is called fresh that was not before.
- **Test.** The kept story `reader-is-let-in-while-shard-applies-slowly`. Its first form stopped the apply threads once, for 12 s, and passed without the fix: a check that comes near the end of a stall is in time. It takes a standing queue.
- **Not chosen.** A read could wait only for what has been agreed, since nothing else was told. But a follower can count a majority before its leader does, so the leader does not know that index.
- **Cost.** A read of a shard that is slow to apply is answered as stale after up to five seconds, where it could be two.
- **Left.** A shard that is over 18 s behind its commits still lets nobody in. The reader's view is then stale, and shows no texts after 26 s.
