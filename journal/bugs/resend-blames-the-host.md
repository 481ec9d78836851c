# `resend` told a removed member to wait for a host that was in reach

- **Found by:** a model testing the first fix of [resend-races-carrier](../members-order.md), which brought it.
- **How it showed:** A member who had been removed from a private group sent a stopped post again. Each try said to try again when the host is in reach.
- **Cause:** The host's refusal to tell of the post was taken for an outage.
- **Fix:** Only an outage is reported as one. A refusal is reported with the host's reason.
- **Test:** `failed_closings::a_removed_member_who_sends_a_stopped_post_again_is_not_told_to_wait_for_the_host`.
- **Cost:** None.
