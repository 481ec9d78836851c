# A lost edit that nobody heard of counts as a new one

**Found by** the random test of the ranking. This is still open.

**How it shows.** At 1,000 seeds of each scene, 132 of about 20,000 outcomes are too loose and 408 too strict. Each has an edit that was saved, but whose proof nobody who is back holds. We sorted them by what became of its copy.

| Kind | Too loose, at least | Why |
|---|---|---|
| No proof names it, and its author now lacks the permission or standing. | 59 | A dismissed moderator can write the same bytes afterwards. |
| No proof names it, and it conflicts, or what it acts on is gone. | 33 | So would the same edit if it had never been delivered. |
| No proof names it, and it is saved as new. | 10 | The same. |
| A proof names it only after it was rejected. | 4 | This could be mended. |

The other 26 are rarer mixtures that we did not sort.

**Why the first three have no fix.** In one past the edit was saved and its verdict was lost. In the other it was never delivered. `a_saving_that_nobody_heard_of_or_named_leaves_what_an_undelivered_edit_does` builds both,
and shows that the host and the author hold the same bytes, while the right outcomes differ. Waiting brings nothing, since nobody has more. Refusing is wrong in the first past, and the operator has only the backup.

Its date is then the only sign of its age, which is why a fast clock still counts for such an edit. Ignoring the date [did worse](../ranking.md#the-case-that-is-left).

**What was tried.** For the last kind, [a patch](../experiments/losses/name-overrules-rejection.patch) lets a name overrule a rejection as a proof does, and has the test send each rejected copy once more.
At 150 seeds of each scene, the outcomes that are too loose fell from 21 to 19, those that are too strict from 47 to 46, and none became wrong.
So it works in the rules. It is not in, because personal servers must also keep sending their rejected edits, and we had no time to build that.

**Test.** `a_lifting_that_nobody_has_a_proof_of_prevails_if_it_is_back_first` is expected to fail.
