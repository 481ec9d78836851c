# A late verdict answered nobody

- **Found by:** a model that gave one node syncs of 2 s.
- **How it showed:** Others read a post within half a minute, while its author was told `busy` for ever.
- **Cause:** A gate handed a batch back after 5 s with no verdict, and each new sending took as long as the first. Consensus also took 2 s without agreement for a fault, and refused proposals meanwhile.
- **Fix:** A gate notes how long its leader's last verdict took, even one for a batch that it has handed back. It keeps batches three times that long, or for twelve of its own node's writes of the log. Consensus allows for four such writes.
  We kept the first answer of `busy`, since a disk that hangs must not leave a sender with no word.
- **Tests:** `an_edit_gets_its_verdict_though_every_sending_takes_longer_than_a_node_first_waits`, and a unit test in `admission/progress.rs`.
- **Cost:** Just after a slow verdict, `busy` comes later. A post took 10 to 40 s with syncs of 2 s, on one node or three.
- **Left:** With syncs of 6 s a post took 120 s on one node, and was still `busy` after 122 s on three. The leader refused about 100 proposals meanwhile. We did not wait longer, or find why.
