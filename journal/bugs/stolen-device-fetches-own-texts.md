# A stolen device fetched its member's private texts

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** A device that a private group refused for want of vouching ran `fetch-records`, and got what its member had posted there since the loss.
- **Cause.** An owner's call for their own bodies also uploads them, so it was let past the check.
- **Fix.** The host still fetches and stores them, but takes them out of the reply to a device that is not trusted. That holds if the device leaves the group first, so someone who is out can now vouch too, for the signing device alone.
  A first fix knew only of leaving. A model that reviewed it had the thief leave and then ask to join, which got the texts again.
- **Tests.** `a_stolen_device_is_not_given_its_members_own_texts_even_if_it_leaves`.
- **Cost.** A device that is recovered after a loss gives each group its root key's word before it fetches.
- **Left.** Someone who was out of the group before the backup needs no trusted device there, so any of theirs is given their texts.
