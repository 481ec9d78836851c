# A new member's first edit had no proof for up to four seconds

**Found by** the random test of disasters (seed 52174).

**How it showed.** A member joined a private group, was told `saved`, and was killed 2.7 seconds later. After a restore the join had no proof, and was rejected as `invite_invalid`.

**Cause.** Her server had only ever met a relay that had just started, and whose greeting named no epoch. A `submit` with no epoch gets no proof. The server then asked for one, but dropped
the reply, since its epoch was not the one known when it asked. It asked again only after 2 to 4 seconds.

**Fix.** A question that was asked with no epoch known counts as of its reply's epoch.

**Test.** `a_reply_counts_if_it_brings_the_first_epoch_and_not_if_it_brings_a_new_one` in `link/epoch.rs`. On real processes the fault shows only as a delay, so no such test is kept.
A script that started a relay beside a paused node found no proof a second after the verdict in 13 of 20 runs, and with the fix in none of 20.

**Not built.** Having a relay end its connections when it first learns the epoch, so that every verdict comes with its proof. Each start of a relay would then drop its first clients.

**Left.** That first edit has its proof one call after its verdict, as a carried edit does.
