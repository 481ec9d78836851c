# Open: with no proofs, a seal needs a waiver though everyone is back

**Found by** a model testing the operator's tools, with [the bug that claims fixed](seal-ends-before-ban.md).

**How it showed.** After the backup, Mo joined an open group, was given a role and banned Eve. The owner then shut the door. After a restore and `replace-key`, Mo's join was rejected, and the seal waited for his ban for ever.

**Cause.** With no proofs, the host cannot tell Mo's lost join from a stranger's new one, so the door stops both. The role waits for the join, and the ban for the role.

**Fix.** None landed. The owner can ban Eve again, or waive the ban. Nothing leaks meanwhile.

**Test.** The story `claimed-profile-needs-waiver`, and `a_seal_goes_though_a_claimed_profile_follows_a_newcomers_role`. Both are expected to fail.

**What failed.** [The patch](../experiments/losses/claim-spares-join.patch) has the owner claim the lost role too. While that claim stands, its holder's first join passes the door, if the claim's maker may invite.
The story then ended rightly, whichever of the two was back first, and all the tests of the rules passed. But it made a commoner hang. If the newcomer stays away, nothing meets the claim.
So a group in which an absent newcomer had been given a harmless role withheld its posts until a waiver, where today its seal ends by itself. We showed both on real processes.

A claim that does not hold the seal would avoid that, but is a new kind of step, which personal servers of earlier releases cannot read. Either needs version 5 of the rules, and so new versions of the links
and the data folder. We judged that too risky for the last hour of the work, against a cost of one waiver.
