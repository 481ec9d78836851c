# After a disaster, a stolen device whose revocation was lost could still write

- **Found by:** a model, while it built vouching for readers.
- **How it showed:** Once the seal had gone, a device that could not read a private group could post there as its member. A moderator's could make an invite or give a role, and so let the thief in under another name. It could also leave an open group and join again, and then read.
- **Cause:** Only the check of access knew whether a shard had lost entries. The rules kept the record of trusted devices, and never looked at it. Any new join trusted all of a member's devices.
- **Fix:** Each command says since when its shard is whole. A new edit by a device that is not trusted since then waits, unless it only takes away or is an ordinary member's in public. Only a first join trusts. [The design](../vouching.md#writing) has the options.
- **Tests:** `sealed::a_device_that_may_be_stolen_uses_no_power_and_adds_nothing_private_until_it_is_confirmed`, `private_channels::after_a_loss_it_takes_a_post_only_from_a_device_that_its_group_trusts` and `trusting::a_device_gains_no_trust_by_leaving_and_joining_again`.
