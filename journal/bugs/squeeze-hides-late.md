# Open: `squeeze` is not outlasted

- **Found by** runs of that workload at `15c57b4`, on 28 cores.
- **How it showed.** Each node's network is cut to 20 Mbit/s for 30 s as a storm begins, while the live traffic alone takes about 2.4 Gbit/s across nodes and relays. Every edit got its verdict, but the slowest
  retraction was hidden after 59 s with seed 19, and after 34 s with seed 30571. The bound is 30 s. With seed 19, 231 readers fell so far behind that they jumped.
- **Cause,** in part. The nodes [have no majority](../full-network.md) while the network is full, and the cut alone is as long as the bound: in a trace, readers stood 3,000 entries short of the head throughout it.
  Afterwards they move for 10 to 20 s, and then many stand still for tens of seconds while the head goes on. A relay that loses its upstream asks again about each reader of a private group, and a reader who has left the buffer
  is fed from the log. Both are reads that give way to the storm's edits, as is the view that a jump needs.
- **Tried.** Those checks got a line of their own, and both kinds of read ran at the priority of edits (`experiments/collapse/urgent-reads-for-late-readers.patch`). Readers still stood still: letting one in took 2.4 s
  on average, and failed 4,041 times of 7,187. It was left out.
- **The runs** were of seed 19, on a machine that other work kept at a load of 60 to 140, so they show where readers wait and not for how long. At `8ead677` the slowest retractions took 34 s and 109 s. With the patch some were never hidden, and the storm did not drain in time.
- **Wrong guess.** That a whole relay fell behind and its readers did not report it. Readers stall one by one.
- It has no test in the project, since it takes most of a 32-core machine. `hearth-load run workloads/squeeze.toml` shows it.
