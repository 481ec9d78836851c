# A `resend` that failed still abandoned the post, and wrote no copy

- **Found by:** a model testing the first fix of [resend-races-carrier](../members-order.md), which brought it.
- **How it showed:** A member sent a lost reply again while the group had no majority. The command exited with 1. The reply was later abandoned, had no copy, and did not return with its parent.
- **Cause:** The abandonment was stored for good, and only the running request owed the copy.
- **Fix:** The server first asks the host about the post, which changes nothing. It then stores the abandonment and the copy in one transaction.
- **Test:** `failed_closings::a_post_is_not_abandoned_by_a_try_at_sending_it_again_that_fails`.
- **Cost:** A carrier that delivers the post between the host's reply and the abandonment makes a duplicate. The README lists that.
