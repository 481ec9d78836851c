# A revoked device retracted its member's posts on the far side of a split

- **Found by** the model that fixed [the split](split-misses-revocation.md), which left it open.
- **How it showed:** after a revocation was acknowledged, the revoked key's retraction was saved in a group whose majority was across the split.
- **Cause:** that side let every retraction and abandonment pass, though it cannot know which keys are revoked. We had assumed that it must. But the 30 seconds run from the acknowledgment, so waiting breaks no promise, and nothing undoes a thief's retraction.
- **Fix:** that side takes only revocations, which need the root key.
- **Test:** `the_far_side_of_a_split_honours_no_key_whose_revocation_is_acknowledged`, which failed without the fix. It used to demand that a retraction is saved there. It now demands that the thief's is not, and that the owner's is once the split is over.
- **Cost:** an honest retraction waits while its group's nodes reach neither the catalog's majority nor most nodes. Those nodes give out no texts after 25 seconds anyway.
