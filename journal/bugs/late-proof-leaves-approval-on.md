# Joining needed approval again after two restores

**Found by** the random test of the ranking, in seed 939.

**How it showed.** Every proof was back, and the end of a private group's approval had no effect.

**Cause.** An end of approval has no effect unless it is known to have followed the group's profile. That was judged only when the edit returned, and not when a proof later showed their order.

**Fix.** From version 6 of the rules, a late proof of either edit has it judged again.

**What was guessed wrongly.** We took the late proof in that seed for the profile's, and mended only that. It was the door's.

**Tests.** `approval_ends_though_an_earlier_profile_is_proved_late` and `approval_ends_once_the_copy_of_a_profile_is_proved_to_be_older`.

**Cost.** None.

**Left.** An entry has one effect. So approval stays on if the same entry has to change the profile. That fails closed, and the owner can end it again.
`approval_ends_though_the_proof_that_allows_it_changes_the_profile` shows it, and is expected to fail.

A sequel seemed to be the cure. But every released reader takes a `door` entry of the host's for a reset of the time, and leaves approval as it is, so their cores would differ from the host's.
To make the profile the sequel would give it an id that its author's next change does not name, and would list a closing that nobody can bring back. So this needs a new version of the clients' protocol.
