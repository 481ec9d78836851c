# A retraction that took nothing down showed as plainly saved

- **Found by** a model testing leaks and erasure.
- **Showed as:** A paired device sent a retraction for the wrong group, and the post stayed up with no word.
- **Cause:** Only the device that made it knew that its group was a guess, and it noted that in a second transaction.
- **Fix:** Any pending retraction that arrives without its post is checked as a guess. The note is stored with the edit.
- **Test:** `retracted::a_retraction_for_the_wrong_group_finds_its_post_when_a_paired_server_sends_it`.
- **Cost:** One call for each such retraction.
