# A stolen device ended a seal

**Found by** a model testing disasters on real processes. An owner had revoked her stolen laptop from a device that never wrote to the group, and a restore lost that. The laptop reported that it had nothing to bring back,
and the seal went. It could then read every lost and new post, and rule the group.

**The cause:** the seal waited only for the devices that the backup knew of. Any of those can be one whose revocation is lost.

**The fix:** from version 6 of the rules, a seal also waits for a report by the owner's root key, which cannot be revoked, and for an heir's. Until then no other key of the owner's can end or waive it.
A personal server that holds the root key makes that report by itself, after its own. Whoever steals a device with the root key on it is the owner for good, with or without a disaster.

**What was guessed wrongly.** We had [listed this](limits-after-a-disaster.md) as beyond any system, since the thief looks like an owner with one device. That assumed that such an owner's seal must end with no root key.

**Tests:** `no_device_of_the_owners_ends_a_seal_without_the_root_key`, `a_seal_waits_for_the_root_key_of_an_heir`, and on real processes `a_seal_outlasts_the_owners_only_device_and_ends_by_their_phrase`.

**Cost**

- A group stays sealed if no device of its owner's has the root key, as with an owner who has only a browser. It takes their phrase, through `hearth group confirm` on a personal server, or the operator's waiver.
  We first thought that `account recover` would do, but that keeps no root key.
- So it does while the owner's server runs an earlier release.
- One more entry for each sealed group, and one more call for each member who reports and holds their root key. That key also takes one of the four places in which a group remembers the owner's last keys.

The same rule was [later applied to moderators](dismissed-moderator-moderates.md).
