# A post was saved behind another device's failed ban

- **Found by:** a model reading the documents, which said that no system could fix it.
- **How it showed:** A member banned someone on one device, and then posted on another that had not synced. The ban was
  rejected, and the post was saved after that.
- **Cause:** Only the sender named a text's guards, and this one knew of none.
- **Fix:** Under version 6 of the rules, the host remembers each author's failures. It adds one as a guard to a text by
  another key that is dated between that edit and its rejection. A revoked key's failures do not count, or a thief could
  have every post rejected. To demand that each device acknowledge each failure needs no clock, but was not chosen:
  earlier releases and carriers never would, so their posts would be rejected for good.
- **Test:** `another_devices_text_is_guarded_by_a_failure_that_it_cannot_have_known_of`,
  `a_revoked_devices_failure_guards_no_text_unasked`, and on real processes
  `nor_can_one_that_reaches_the_host_after_the_failure_though_its_device_has_heard_of_nothing`, which failed before.
- **Cost:** A device whose clock is slow can have posts rejected needlessly, for no longer than the ban was queued.
  `resend --yes` gets those through. `resend` also asks about a reply to someone else's rejected post, which it cannot
  tell from this.

## A post that is dated after the failure

- **Cause:** The rule took every device to know of a failure from the moment of its rejection.
- **Fix:** The host now notes for each key since when it knows. A device that has heard names the failed edit as the `after` of its next text.
  One that has not is told by the rejection of its next text, so earlier releases are not rejected for good, as we had feared.
- **Test:** `nor_is_a_post_saved_that_is_written_after_the_failure_on_a_device_that_has_not_heard` was the expected failure.
  New are `but_one_is_saved_that_is_written_on_a_device_that_has` and `so_is_a_later_one_until_its_device_or_its_author_is_known_to_have_heard`.
- **Cost:** One needless rejection on a device that has not synced, though its member knows.
  Each later text of such an author costs the host a look-up.
- **What was guessed wrong:** At first a pending edit kept its place as the text's `after`, and a model testing the fix had three posts rejected behind a queued reaction.
  The failure now has that place, and the client keeps the order by itself: `a_device_that_has_heard_of_a_failure_can_queue_a_post_behind_another_edit`.

## Why a post that arrives first cannot be stopped

Take two histories. In one, the laptop is off with a ban in its outbox. In the other, it is off with nothing, or lies at the bottom of a lake.
The phone and the host get exactly the same messages in both, so they must do the same with the phone's post. If they save it, the first history
has the fault, and a saved edit may not be taken back. If they wait for the laptop, the post in the second never gets a verdict, and if they reject
it, a member with one device switched off can never post. So only giving up independent devices would end it.
`nor_can_one_that_reaches_the_host_before_that_device` stays as an expected failure.
