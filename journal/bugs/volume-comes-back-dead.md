# A test's volume could come back from a power cut still shut down

- **Found by:** a rehearsal of CI, on a busy machine.
- **How it showed:** `every_file_that_is_reported_written_outlasts_a_power_cut` could not read an export back, once. The export is synced, and so is its folder.
- **Cause:** If another mount namespace holds a copy of the mount, `umount` leaves the file system alive, and `mount -o loop` reuses its device. Every read then
  fails. We reproduced that by hand with `unshare -m`. That it was this run's cause is inferred, since the test did not print the error.
- **Fix:** Each mount takes a new loop device, and the test prints the error.
- **Test:** None of its own.
- **Cost:** None.
