# `flush` exited with 0 while a retraction was unchecked

- **Found by:** a model testing personal servers.
- **How it showed:** A member retracted a post offline, and named the wrong group. After `flush` she switched the device off, and the post stayed up.
- **Cause:** `flush` waited only for verdicts, and such a retraction is followed up every two seconds.
- **Fix:** It follows them up at once, and waits for the retractions that this makes.
- **Test:** `flush_waits_until_a_retraction_in_the_wrong_group_is_repeated_in_the_right_one`.
- **Cost:** One query for each `flush`.
