# The journal used up the reserve of a nearly full disk

- **Found by:** a model that read the journal's code, and then tried it.
- **How it showed:** One node of three had 245 MiB free, so it took no entries. Posts of 60 kB went on, and its journal grew to 65 MiB, which left 180. At 9996345b the 245 stayed free.
  By the code, short texts that come one at a time could take all of the reserve, since each takes a page. Checkpoints and the catalog depend on that reserve.
- **Cause:** The journal took texts whatever room there was. A saved text leaves it only when its entry is applied, and that waited for the room.
- **Fix:** A replica that is behind for want of room takes no texts while 64 wait, and tells the sender so. It copies them from the others later.
- **Test:** `a_replica_that_waits_for_room_spends_little_on_texts_and_copies_them_later`.
- **What lost:** Refusing every text. That also kept out late copies for entries which the replica has, and `a_node_that_is_low_on_disk_does_not_keep_a_late_copy_of_a_retracted_text` needs those.
- **What is left:** A cache may always take 64 MiB. So a node that regains less than that beyond its reserve can fill up again while it catches up, as it does at 9996345b.
