# A retracted text stayed in a rejected copy, and an edit was sent again twice

- **Found by** a model checking a record of clients' requests (resent-twice-keeps-text, retract-leaves-rejected-copy, resend-revision-twice).
- **How it showed.** Two devices each sent a rejected post again, and one of those was rejected too. Retracting the saved one left that text on both devices. A device that
  retracted a copy which it had never synced kept the original. Such a device also sent a revision again that had been sent already, and so undid a later one.
- **Cause.** Sendings were taken for a chain, but devices that are apart make a tree. And the only tie is the copy's nonce, which a device that has not synced lacks.
- **Fix.** A retraction erases every failed sending in the tree, also one that comes or fails later. A device that lacks the copy's edit finds the rejected post by its record's hash,
  and one that only sees the retraction asks the host about its rejected posts. `resend` of anything but a post looks for the nonce in the signed runs of the newest 2,048 entries.
- **Tests.** In `e2e/resending.rs`: `a_retraction_erases_what_another_device_sent_again_in_vain`, `a_copy_that_is_rejected_only_after_*` and the three `a_device_that_has_not_synced_*`.
- **Cost.** With several devices, such a `resend` reads those entries from the host. Retracting a post that is not in the outbox or the view can take a second more, if the member has rejected posts there.
- **Not chosen.** To erase a sibling that is saved, pending or lost, or that the host once attested: a member may retract one duplicate in order to keep the other. A rule at the host, as [before](../sending-again.md#two-devices).
- **Limit.** A device that has not synced does not know a copy of a copy, unless that is a post. With no host and no view of the post, it erases the rejected text only when the devices sync.
