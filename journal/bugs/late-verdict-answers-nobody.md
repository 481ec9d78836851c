# A late verdict answered nobody

- **Found by:** a model that gave one node syncs of 2 s.
- **How it showed:** Others read a post within half a minute, while its author was told `busy` for ever.
- **Cause:** A gate handed a batch back after 5 s with no verdict, and each new sending took as long as the first. Consensus also took 2 s without agreement for a fault, and refused proposals meanwhile.
- **Fix:** A gate notes how long its leader's last verdict took, even one for a batch that it has handed back. It keeps batches three times that long, or for twelve of its own node's writes of the log. Consensus allows for four such writes.
  We kept the first answer of `busy`, since a disk that hangs must not leave a sender with no word.
- **Tests:** `an_edit_gets_its_verdict_though_every_sending_takes_longer_than_a_node_first_waits`, and a unit test in `admission/progress.rs`.
- **Cost:** Just after a slow verdict, `busy` comes later. A post took 10 to 40 s with syncs of 2 s, on one node or three.

## With syncs of six seconds

A post was still `busy` after 150 s on three nodes, though the nodes' counts showed two verdicts of `saved`. There were three more causes.

- **The client had left.** A verdict takes about 40 s on such disks, and a client leaves a server that has got nothing done for about as long. Each move lost a verdict and began the wait again.
  A node now greets as `swamped` while it writes and most nodes' writes take a second, so the client stays where it is.
- **Leads went round.** Any write of 8 s counted as hung. It must now also take four times as long as the node's last two.
- **Texts were given up.** By the verdict the replicas' acknowledgments were too old to count, and asking them again was given 8 s. That wait now allows for the disks. This one was only read.

Our first guess was the second cause alone. With that and the third fixed, the post was as `busy` as before.

- **Tests:** `leaders_stay_and_refuse_nothing_while_every_write_of_every_log_takes_twelve_seconds` in the simulator, and `nodes_whose_disks_are_all_slow_tell_clients_not_to_move_to_them`.
- **Measured:** Two posts were saved after 84 and 54 s, in one run.
- **Cost:** Beside such disks, a client stays for 20 s or more with a node that is stuck for some other reason. A leader whose slow disk then hangs keeps its shards for up to a minute, if all its successors are slow too.
