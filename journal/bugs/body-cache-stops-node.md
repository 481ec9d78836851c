# The cache of bodies stopped a node that was short of room or descriptors

**Found by** models testing faults that last, in `drain-full-node`, `no-inodes-stops-node` and `restarts-use-up-descriptors`. The node exited,
and again at every start, over a cache that it does not need.

**The causes.** Using a shard's shelf made its folder, even to find it empty, and a failure counted as a failed erasure. And each start began
a new file on each shelf, which was held open for good.

**The fix.** A folder that there is no room for counts as empty until its first file fits. A replica's removal that meets a full disk is tried
again each second. A shelf with eight files goes on with a short newest one, and the caches keep within a share of the limit on open files.

**Tests:** the last three in `hearth-store/src/bodies/tests.rs`.

**It costs** cached bodies under a low limit on open files: 1,024 descriptors allow 256 files, which hold at most 2 GiB.

**A wrong guess:** going on with the newest file at every start. It made each start read a file before its first command, for no gain while
there are few.
