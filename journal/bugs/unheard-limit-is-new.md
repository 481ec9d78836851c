# The random test expected a limit with no proof to stay lifted

**Found by** the random test of disasters (seed 50099).

**How it showed.** An owner made a channel read-only on one device, which was killed before it heard the verdict. Their other device lifted the limit. After a restore both sent
their edits, and the channel ended read-only.

**Cause.** The check was wrong, as it was for [an invite](unheard-invite-runs-anew.md). Nobody held a proof of the limit, and its author still had it as pending, so it was a new edit.
What the two devices bring is what they would bring if the limit had never left the first one, and then it must take effect. A `limitChannel` names no version that it replaces.

**Fix.** An edit that allows something may yield to an earlier one that forbids something and was lost before any device of its author's heard that it was saved. One that was acknowledged, or that survived, is no excuse.

**Tests.** Three bends in `checker/tests/test_aftermath.py`, whose names begin with `a_limit_`, and `a_handover_that_was_never_acknowledged_is_no_excuse`.

**Not built.** Having each lifting name the edit that it lifts, so that the host could save that one void. It takes a new form of those edits and a new version of the rules.
Ranking by the edits' times would drop a ban that was written with no host, and never seen by whoever lifted an older one.
