# `device revoke` exited 0 when it was repeated on the far side of a split

- **Found by** a model checking the round's fixes on real processes.
- **How it showed:** a revocation rightly stayed pending on one device. On a second it exited 0, and the thief went on posting on the main side.
- **Cause:** there were two. The host held back only `saved`, so the second revocation was told `no_change` at once. And a personal server took any sign that the revocation was in a log as enforcement, be that an entry, a stale reply or a peer's word.
- **Fix:** the host holds back every answer which shows that a revocation is logged. A personal server counts one as enforced only once a fresh reply shows it.
- **Test:** `a_revocation_that_is_only_known_to_be_in_a_log_is_pending_until_the_host_confirms_it`, which failed without the fix, and a new step of `the_far_side_of_a_split_honours_no_key_whose_revocation_is_acknowledged`.
- **Cost:** one more call for each revocation. A device that hears of a revocation while it is offline lists it as pending until it reaches the host.

The first version asked for that verdict by the edit's id, which a private group answers only for members. A model testing the fix found that a former member's revocation then stayed pending for good.
The server now shows the signed run: `the_host_confirms_the_revocation_of_someone_who_has_left_their_only_private_group`. A device that has only seen the entry remembers its group, and takes any fresh reply about that: `and_for_their_device_that_has_seen_it_only_in_a_log`.
