# An upgrade spoiled the way back

- **Found by** a model testing the operator's tools (`way-back-refused`, `old-follow-spoils-way-back`, `upgrade-converts-only-backup`).
- **How it showed.** After one order on the upgraded cluster, the old program refused to restore its own backup. An old `follow` went on copying newer data into a folder marked as its own format. Once that was stopped, the new `follow` still converted the only backup in place.
- **Cause.** `orders.json` got the program's format whatever it held, and a node gave its checkpoints to any follower.
- **Fix.** `orders.json` stays at format 2, with removals under a key that the last release does not read. A follower names its format, and a node refuses an earlier one. A follower that finds an older folder first keeps it in `format-N`.
- **Tests.** `the_last_release_can_read_all_but_the_removals`, `a_backup_of_an_earlier_format_is_given_nothing`, and the test in `e2e/formats/orders.rs` that follows into a release's folder.
- **Cost.** Room for the old backup's files until it is deleted.
- **Left.** A backup that the new program takes of old nodes has the new format. The manual says to take it with the old one.
