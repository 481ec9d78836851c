# A post that was sent again was saved twice if a carrier delivered it first

- **Found by:** a model reading the code of `resend`. A story on real processes then showed it with a stopped post.
- **How it showed:** A member sent a lost or stopped post again while offline. A carrier delivered the first one before they were back, and the group showed both.
- **Cause:** The abandonment and the copy were queued together, and the copy went whether or not the abandonment was in time.
- **Fix:** The two are queued only after a reply that is not stale says that the host has not saved the post.
- **Test:** `failed_closings::a_stopped_post_that_a_carrier_delivers_is_not_sent_again_as_well`. A test in `withheld` sent a lost post again while offline, and now does that online.
- **Cost:** Sending a lost or stopped post again needs the host, and one more round trip. A post that the host rejected can still be sent again offline.
- **Left:** If a carrier delivers the post after that reply and before the abandonment, both are still saved. That is one round trip, unless an outage begins in it.
- **What failed:** To write the copy only after the abandonment's verdict closed that gap, but [could leave the post with no copy](failed-resend-kills-post.md).
- **Not chosen:** To hold the queued copy for the abandonment's verdict. Every paired device and carrier would have to know that rule.
