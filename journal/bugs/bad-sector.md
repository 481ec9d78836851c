# One unreadable sector stopped a node at every start

**Found by** a model testing faults that last, in `bad-sector`. The node exited within seconds of each start.

**The cause:** only a missing or short file counted as damage. `EIO` from a read stopped the node, and the scrub met the sector again after
each start.

**The fix:** a read that fails with `EIO`, `EBADMSG` or `EUCLEAN` is damage, in the state and in the replay of the write-ahead log. A failed
write or sync still stops the node.

**Test:** `a_sector_that_cannot_be_read_is_damage_and_costs_only_its_block`, in `hearth-replica/tests/machine/mending.rs`.

**It costs** a rebuild if the error would have passed by itself. Nothing is erased for it.
