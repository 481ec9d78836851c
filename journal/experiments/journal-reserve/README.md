# Keeping the journal out of a disk's reserve

`change.patch` fixes [the journal's use of the reserve](../../bugs/journal-eats-the-reserve.md). A replica that is behind for want of room takes no texts while 64 wait.

With it, 105 of the server's tests passed on a67f989c: those of `bodies`, `dropping`, `evicting`, `inheriting`, `keeping` and `mending`. Its own test failed without the fix, in an earlier form that made fewer posts.

It is not applied, because the fault tests of full disks, the simulator's tests and Clippy have not been run with it. Run those, and remove the line in `known-issues/README.md`.
