# Checking version 7 of the rules from outside

A tester who wrote none of it checked what had changed since 9996345b in the rules and the personal server. The machine was crowded, with a load of up to 400 on 32 cores.

## What was found

| Finding | Since | State |
|---|---|---|
| [An heir took back a group that they had passed on](bugs/heir-takes-back-group.md), and escaped a ban | Version 7 | Fixed |
| An heir who was brought back in stays in, though their own hand-over returns later | Version 7 | A known issue, with an expected failure |
| [An audit passed a log that lacked a sequel](bugs/audit-misses-absent-sequel.md) | Version 7 | Fixed |
| [A rejected post was saved after a restore](bugs/lost-rejection-taken-for-forgery.md) | Before 9996345b | Fixed, for the cause that was inferred |

One test was wrong. `an_edit_that_only_a_carrier_reported_saved_comes_back` took the audit log's newest entry for the ban. But the ban's author can also witness the hand-over, and in 2 of 10 runs in which they did, that returned second.
The test now finds the ban by its author, and asserts the same number. Nobody else has reviewed that change.

## What was run

| Run | Before the fixes | After |
|---|---|---|
| The checker's `aftermath 1-4` | 4 of 4 held | Not run |
| Its `lasting` | Held | Not run |
| Its short run | One rejected post was saved | Held once, which says little about so rare a race |
| 45 stories of restores, invites, carriers and reboots | 41 ended rightly | Not run |
| A change to private that loses a conflict, on two paired devices | Not run | The group turned private and kept the other change. A device that came back late did not undo a later change to public. |

Of the other four stories, `second-node-reboots-beside-dead-one` is a known issue. Two needed a build of an older release, and were stopped.
In `stranded-freeze`, `status` waited 22 s on the crowded machine. Side by side at a load of about 50, it waited 1.5 s at 9996345b and 2.0 s here, which both pass.

## What was only read

- A frame can end between a returning post and its sequel, but the host retracts the post in the same command, so it should have no text to give.
- A carrier lets go of a draft whose text a revoked key's retraction has erased.
- After a restart, edits to a shard that was given up should stay `lost`, but may lose the message that says why.
- `go-on` does nothing for a copied folder, and an empty node counts as away.

The stories of order, of recovery from a minority, of old images, and of `resend` were begun and not finished.
