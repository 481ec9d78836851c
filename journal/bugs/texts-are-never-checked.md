# Damage in the caches went unseen until a start

- **Found by:** a model testing the core.
- **How it showed:** One bit went bad in each of three nodes' caches, minutes apart and in different texts. After a restart of all three, nearly all 200 texts were gone.
- **Cause:** Only a start read those files whole, and there a bad length costs all that follows it.
- **Fix:** A node keeps reading its caches. It takes the sound records out of a damaged file by its index, as when it frees a file's room, and copies the rest from other replicas. Freeing a damaged file now keeps those records too.
- **Tests:** `the_scrub_finds_damage_and_saves_every_sound_body_around_it` and `a_text_that_goes_bad_on_a_running_node_is_copied_from_another_unasked`.
- **Cost:** Each of the two caches is read at about 8 MiB a second, with a rest of 20 seconds after each round.
- **What lost:** Having a start search past the damage for the next sound record. A text can hold bytes that look like another post's record, and a torn end would then push that post out.
- **Later:** A start [does search now](bad-length-costs-rest-of-file.md), in a way that pushes nothing out.
