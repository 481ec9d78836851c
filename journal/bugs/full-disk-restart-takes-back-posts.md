# A restart on a full disk took back posts that had been shown

- **Found by:** a model testing personal servers.
- **How it showed:** Bob read 30 new posts on a full disk. After a restart with no network they were gone, and the view's number had fallen.
- **Cause:** A view that could not be written was shown all the same, and the older one stayed on the disk. A retraction erased the whole view.
- **Fix:** The database keeps 2 MiB more in reserve, for views that are shown or have lost a text. Such a write must leave the retractions' reserve whole. If it does not fit, the stored view is erased before the read answers.
  A restart then says that it has no copy, and never shows an earlier state. No disk of a fixed size can keep all that is shown. We weighed refusing the read, but the member could then not find a post to retract.
- **Test:** `on_a_full_disk_no_restart_shows_less_than_was_shown`.
- **Cost:** 2 MiB in the database, and up to as much in its journal. A view that outgrows the reserve cannot be read offline after a restart.
