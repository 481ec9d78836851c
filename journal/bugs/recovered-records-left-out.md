# Recovered posts were not paired, owed or retracted

- **Found by:** a model testing personal servers.
- **How it showed:** After `account recover`, pairing brought none of them, a file stayed away after an unhiding, and `retract-all` passed over them offline.
- **Cause:** Each of the three worked from the table of edits, in which a recovered record has no row.
- **Fix:** Two devices exchange such records after their edits. Uploads and `retract-all` take them from the records.
- **Test:** `a_recovered_post_goes_to_a_paired_device_which_gives_its_file_back_after_an_unhiding`, `retracting_all_offline_takes_the_recovered_posts_too`.
- **Cost:** Each meeting of two own devices hashes the ids of those records. A new epoch still does not offer them unasked.
