# A group stayed public while its seal listed the lost change to private

**Found by** a model reading the list of limits.

**How it showed.** After a restore, anyone could read what had survived of a group that had been made private, and see who posted when, though a member had proved that change to the seal.

**Cause.** Access went by the restored profile alone. Only a listed ban, leaving or revocation [stood in for its edit](listed-ban-still-reads.md).

**Fix.** A group counts as private for as long as its seal lists a change to private: in calls, listings and open feeds, at relays, on a shared personal server and at peers. The profile is not changed, so a waiver opens the group again.

**Test.** `sealed::a_group_is_private_while_its_seal_lists_a_lost_change_to_private`. An older test in `returning.rs` asserted that a stranger sees such a group's posts without their texts, and now asserts that they are refused.

**Cost.** Someone who joined after the backup cannot read until their join is back. A group that was made private and then public again was at first [closed to strangers](../ranking.md#what-was-tried-before) until the first edit was back or waived.

**Wrong guess.** We had thought that the profile would have to flip, and flip back at a waiver.

**Relays that lack this fix** are those of 0.1.0 and 56c5a26. No node feeds them any more, since they do not send `#watchRevoked`: `a_relay_that_does_not_ask_for_the_revoked_devices_is_not_fed`.

**Left.** A shared personal server of those releases shows such a group to all who live there. It has the entries by a member's right, so the host cannot prevent that. A claimed change closes nothing, since any moderator could claim one.
