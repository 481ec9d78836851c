# A node whose catalog stands still does not hear that the host has halted

**Found by** a model testing the operator's tools, by reading. A node that is short of disk, or cannot reach the catalog's leader, went on taking writes and giving bodies after a loss was proved.

**The cause:** a halt travelled only in the catalog's log.

**The fix:** every node that has a halt tells the others four times a second, and they obey it as they do an order (`orders/halts.rs`).

**Test:** `a_halt_reaches_a_node_that_cannot_reach_the_catalogs_leader`.
