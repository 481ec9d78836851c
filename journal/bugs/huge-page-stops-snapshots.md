# One long row made a shard impossible to copy

**Found by** a model testing faults that last. A node that had lost its disk never rebuilt a shard with a page of 24 MB.

**The cause:** a snapshot's chunk held at least one whole block, and a link refuses a parcel over 17 MiB.

**The fix:** a long block is checked whole and sent in pieces of 2 MiB. What is already stored is copied too.

**Test:** `a_block_that_is_too_long_for_a_link_is_sent_in_pieces`, in `hearth-store/src/state/transfer/export.rs`.

**It costs** the file's progress, if a transfer breaks inside such a block.
