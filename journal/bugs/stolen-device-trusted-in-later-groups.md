# Open: a stolen device is trusted in groups that its member founds or joins after the loss

- **Found by** a model that read the journal's list of what was left.
- **How it shows.** An honest phone founds a private group after a restore, and the stolen device reads it.
- **Cause.** A founding or a first join trusts all of its member's devices.
- **Test.** `a_stolen_device_is_not_trusted_in_a_group_that_was_founded_after_the_loss`, which is expected to fail.

## What was tried

[The patch](../experiments/only-the-signing-device.patch) trusts only the device that signed, and has a server with the root key vouch as soon as its member is in a group. It ended the leak on real processes. It was undone, since on any host that had ever had a loss, it shut out honest devices in plain use.

| What went wrong | Mended in the patch |
|---|---|
| A device that was recovered only to read wrote a `vouch` to a public group, and so began its seal. | Yes |
| Those who had joined a group that then proved to be older stayed trusted. | Yes |
| A phone was refused once a public group that the laptop had joined went private. | Yes |
| A phone was refused if the laptop was stopped just after joining, or still ran 0.3.0. | No. A check at each start would do. |
| A phone was refused when a third device joined, since the laptop never heard of that group. | No |

The last is the hard one. Only the server with the root key has the word, and it cannot take that to a group which it does not know. The word would have to reach every device, by the host or with each grant and sync, so that each can bring its own.
