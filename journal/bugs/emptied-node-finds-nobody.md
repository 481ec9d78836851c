# A node that had lost its disk never found its cluster

**Found by** a model testing the operator's tools. The node was never ready, once the nodes that it knew when it joined had been removed.

**The cause:** only the higher number of two nodes dials, and the emptied node knew no living lower one.

**The fix:** a node that a higher one has not dialled knocks every three seconds, under mutual TLS, and gives its own address.

**Test:** `a_node_with_an_empty_disk_is_found_though_it_knows_no_node_that_is_up`, in `hearth-server/tests/server/joining.rs`.

**It costs** one attempt to connect every three seconds to each node that is down.
