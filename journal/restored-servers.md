# What a restored personal server may say

A restored server has the keys of the one that was lost, and lacks all that it did since the backup. Five bugs came from its acting as if it knew, or from taking a refusal for an answer.
The rule now is that only the host's answer ends a doubt, and where the host may have lost that answer, only the member's word does.

| Doubt | Ends with |
|---|---|
| Which devices are revoked | The host's fresh list of the member's revoked keys |
| Which posts are retracted | The host's signed answer about the posts that the server names |
| Whether it has all its bans in a group, once the host is in a later epoch than the backup | `hearth group confirm` for that group |
| Whether another device is sound, in such an epoch | Pairing it again, or each of the member's groups having lost nothing or having had the root key's word for it |

The last two are a *gap* (`store/gaps.rs`). Catching up in the backup's own epoch closes it, so a restore of the accounts alone needs no step.

## Options that lost

Nothing was measured, and all but one lost on paper.

- **Reading revocations out of every log,** as before but without the shortcuts. A private group that was left refuses the reader, so no such search is complete.
- **Asking about retractions by showing signed runs.** Records that were fetched from the host have no run.
- **Comparing the times of the two backups.** If the host's is the newer, the server's may still lack bans that came after both.
- **Holding back the root key's report too.** This one was built. The owner could then not see the group in which they were to repeat their bans, nor name it, and `hearth host` never became ready. That report names the device, so the seal waits all the same.
- **Closing a gap once no seal awaits the member.** A seal can come to await them later, when their lost role returns. So a gap across a loss stays, and a later disaster needs `group confirm` for each group that has not had it.
- **Refusing all of a member's devices until they confirm.** Giving up one shard starts an epoch too, and would have parted the devices of people who lost nothing.
- **Having the root key's server vouch for each device that a log names.** That would spare a device from `account recover` its own `group confirm`. But the server may have slept through that device's revocation, and would then let a thief in where today it does not. The wait names its remedy, so it stays.

## What is left

[A later page](whom-the-root-key-confirms.md) deals with the first two.

- A group that is public, and in which the member has no role, does not say whether it lost entries. If a member has only such groups, a device whose revocation both restores lost can still sync their records.
- A restored server whose own key's revocation was lost vouches for itself if it has the root key.
- A restored server does not know the `once` of a write that was made after the backup, so repeating that posts twice.
