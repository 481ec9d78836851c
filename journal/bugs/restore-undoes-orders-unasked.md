# A restore undid purges and revocations without asking

- **Found by:** a model reading the project's own records.
- **How it showed:** An operator who had lost their machine restored a backup with the safe copy of the authority. Every later order was undone, and the command exited with 0.
- **Cause:** `restore` took a missing record for an empty one.
- **Fix:** A real restore of a file stops unless some record has been in use since the backup: one that has a later order, or an authority in which that backup or a later one is noted. `--without-orders` gives the operator's word.
- **Test:** `a_restore_asks_before_it_goes_on_with_no_record_of_the_later_orders`.
- **Cost:** A needless question if no order was given, and the backups were taken without the authority in reach.
- **What was guessed wrong:** That an authority's folder is a record. Its safe copy is one only up to the day on which it was made.
- **Left:** A record that was copied after the backup and before the last order has the same bytes as a whole one. So has the folder of a following backup that had stopped.
