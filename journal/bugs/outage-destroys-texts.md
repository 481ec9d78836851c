# An outage of the disk, or a crowd, destroyed sound files of texts

- **Found by:** a model testing a node's limits. Two earlier fixes had left the same for [reads](one-failed-read-erases-texts.md) and [syncs](failed-sync-destroys-uploads.md) that fail for long.
- **How it showed:** A node with 1,024 file descriptors let a crowd take more than it had. It then took a sound file for a damaged one, overwrote it, and stopped. With three nodes, all three copies of some texts went once in about fifteen crowds.
- **Cause:** A file that cannot be read or synced is given up, since no retraction could reach its texts. Any error that lasted two seconds counted as the file's own.
  And clients were given up to seven eighths of the descriptors, while the caches were given three eighths.
- **Fix:** A cache waits while it cannot get a descriptor. Before it gives a file up, it writes, syncs and reads a new one, and waits for as long as that fails too (`bodies/outage.rs` in `hearth-store`). The rest of the node sees a disk that hangs, which it already bears.
  The caches' descriptors now come out of the node's own share.
- **Not chosen:** A longer patience only moves the limit, and keeps retracted texts in a file that is really bad. Waiting only on a shard's sole replica would not help when all replicas meet the same crowd.
- **Tests:** `an_outage_or_a_shortage_of_descriptors_is_waited_out_and_costs_no_body` and `the_shares_leave_some_for_logs_and_links`. No test has every write or sync fail.
- **Cost:** A node holds fewer cache files open: 1,365 of texts under a limit of 65,536, where it held 16,384. It opens the others for each read. A disk that stays dead is no longer given up, so its node stays unready until the operator replaces it.
- **Left:** A file that alone keeps failing, on a disk that works or is full, still loses what cannot be read from it. Keeping it would keep retracted texts.
