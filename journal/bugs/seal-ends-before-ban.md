# A seal went before the closings that had no proof

**Found by** a model testing the operator's tools (seal-ends-before-ban, replaced-key-seal-never-ends, refounded-group-has-no-seal).

**How it showed.** After a restore and `replace-key`, a banned member read a lost private post: the ban was rejected, or its group had no seal at
all. An owner who had made and revoked an invite never reported.

**Cause.** A replaced key voids all proofs, so lost edits are decided as new ones. A closing may then need an edit that the seal holds back, such as its
maker's role. A server that reported anyway let the seal go, and the role, the ban and the posts raced. One that did not report waited for ever.
A founding with no proof was taken for a new group's.

**Fix.** Before it reports, a server *claims* each closing of its member's that was saved and is not now. Once nobody is awaited, a seal that has only
claims takes all edits but still withholds bodies, until each claim is met or waived. A founding keeps its precedent under a replaced key. That
admits nothing, since a founding is decided alike without it, and it has the group sealed.

**Tests.** `sealed::closings_with_no_proof_are_in_force_before_the_seal_of_a_refounded_group_goes`, and two on claims in `rules/sealing.rs`.

**Cost.** A new action, `claim`. If a claimed closing is rejected, the owner must make it again or waive it. Whoever has a replaced key can seal a group
that was founded in the present epoch, until its moderators report.

**Wrong guesses.** Listing every closing that waits, with no word from its maker, would hold a seal for ever on a removal that was never allowed. Putting
claims in `missing` would let a banned moderator claim their own ban's id for something else, and meet it.

**Left.** A group whose founder has no attestation at all, as with 0.1.0, is sealed only once some other edit or recall shows that it is old.
A seal needs a waiver if, all with no proof, someone joined an open group, the owner gave them a role, and the owner then shut the door. The join waits
for the claimed profile, that for the role, and the role for the join. Letting joins pass would let strangers in, and putting the profile first would
reject the join. `a_seal_goes_though_a_claimed_profile_follows_a_newcomers_role` shows it, and is expected to fail.
