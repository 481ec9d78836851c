# An emptied node with a wrong clock set a group's time

- **Found by** a model testing answers (`refilled-node-sets-time`).
- **How it showed.** A post was dated a day ahead, though two of its shard's three clocks were right.
- **Cause.** A leader went by the nodes that its catalog named. With no catalog that was none, so it took its own clock.
- **Fix.** It goes by the shard's own voters.
- **Test.** The simulator's `clocks::a_node_with_no_catalog_*`. Its first version asked for the stamp before the node's first poll, and so failed for the wrong reason.
