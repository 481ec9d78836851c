# Open: `squeeze` is not outlasted

- **Found by** runs of that workload at `15c57b4`, on 28 cores.
- **How it showed.** Each node's network is cut to 20 Mbit/s for 30 s as a storm begins, while the live traffic alone takes about 2.4 Gbit/s across nodes and relays. Every edit got its verdict and every promise held, but the slowest
  retraction was hidden after 59 s with seed 19, and after 34 s with seed 30571. The bound is 30 s. With seed 19, 231 readers fell so far behind that they jumped.
- **Cause.** Not traced. The nodes [have no majority](../full-network.md) while the network is full, and the cut alone is as long as the bound. Afterwards the waiting live edits and the storm reach the readers together.
- **Not tried** since those attempts. It has no test in the project, since it takes most of a 32-core machine.
