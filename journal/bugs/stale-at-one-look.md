# The random test called a view stale after one look

**Found by** the random test of disasters (seeds 50028 and 50036, at a load average of about 200). Seed 33118 showed the same, but its record was not kept.

**How it showed.** A member's view had the host's last number, and was marked stale.

**Cause.** The check was wrong. It reads the views again and again until 25 seconds have passed, but only once no edit is pending. In these seeds edits rightly waited 45 and 64 seconds
for an absent member, so the first look was also the last. The machine was starved just then: reads took up to 4.3 seconds, and a read that the host does not confirm in 3 seconds is rightly stale.
Started again from the folders of seed 50036, the same server's reads were fresh.

**Fix.** If the last look is also the first of that calm, a stale view is read up to three times. A fresh view that differs from the host's still fails at once.

**Test.** `test_a_view_is_stale_only_if_it_stays_so` in `checker/tests/test_aftermath.py`.

**Wrong guesses.** That a read waited in vain for an absent member's text.
