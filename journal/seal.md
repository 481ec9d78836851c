# Sealing a group after a loss

## The problem

After a restore the host does not know who was banned. [The first design](after-a-disaster.md) let it carry on, and had each personal server
withhold its own lost posts until the closings that it knew of were back. Four scripts on real processes showed what that leaves open:

| Story | Why the author could not help |
|---|---|
| A stranger uses an invite whose revocation is lost, and later reads everything | Nothing guarded the door. |
| A member posts again, and someone whose ban is lost reads it | Only lost posts were withheld. |
| A carrier saved a post after a ban that its author never saw | The author knew of nothing to wait for. |
| A member left and gave up their server, and later posts stayed blank for good | Only that very edit could release them. |

Each had the same cause. The host acted on a state that it knew to be partial, and the guard was on the one machine that knew least.

## The design

The group is sealed until all who could have made a closing have reported, and each closing that anyone can prove is back.
[The protocol](../docs/protocol/seal.md) has the rules. The personal server's table of withheld versions went, and with it gaps, unseen
receipts, and the `private` and `withheld` marks in exports and between paired devices. What it has left is one flag for each group: it gives out no
body until it has shown the host its closings.

The options below were weighed by argument, and only the chosen ones were built.

**The first run seals a group.** Sealing every group at the start of the epoch costs an entry and a checkpoint for each, and needs a sweep that
survives failovers. Until a run reaches it, a group holds only what survived, so there is nothing to guard. The leader's epoch travels in each command.
A group that a member returns to costs one entry, and one more for each moderator's device.

**The seal is in the core, as a field of a void entry.** Every view and the door hold the core already. A new kind of effect, or a new `why` in a retry,
would stop a released personal server, and a moderator who runs one must still be able to bring their bans back.

**Devices are awaited, not members.** An owner's phone knows nothing of the ban that their laptop made. The host lists the keys that it has seen, and
each report names the member's other devices. The price is that a laptop which is gone, and was never revoked, holds every seal until it is waived.

**A returning edit shows who else could close.** Looking only at who holds a role when the reports are in misses a moderator whose role and joining are
both lost, since the role waits for the joining. It also misses one whose role was given and taken in the lost part. So the host adds them before it
decides the edit, even if that edit then waits or is void.

**Only a new edit can stand in for a missing closing.** "They are removed now" is not enough. If an earlier removal has returned, the member's own
joining can return after it and let them in again.

**Ending a seal releases nothing.** We first meant to show returned posts when a seal is ended and no closing is known to be missing. But that is exactly the
carried post's case, where only the absent moderator knows. So absent moderators are waived by name too. New posts are shown after the end, or an
operator's `unseal --all` would leave thousands of groups taking posts that nobody can read.

**A closing is recalled before any post returns.** With one report at the end, a member who came back after the seal had gone would have
had their posts served for the moment before their report sealed the group again.

**Members ask for the host's word on closings that they only see.** Otherwise a leaving is known only to those who posted after it. Each waits a random
time of up to 10 ms for each member, so a group makes about 100 calls a second whatever its size.

## Order without clocks

Version 2 took an entry to be in a lost edit's log if its time was no later. After two restores from different backups that is false, and a group
that was private in the newer backup became public. Numbers alone fail in the same way. Treating every epoch that the log has not passed through as
unrelated is safe, but then after two restores from one backup no rename or unban from between them could prevail over the backup. So an attestation
also says where its epoch's log left the one before.

One comparison of times is left. An edit with no proof may not lift a returned ban or the like if it says that it was written earlier. It can only
refuse, and an edit names no epoch that could take its place.

## What we got wrong

The scripts all passed on the first build. The project's own tests, and the random test on real servers, then found these:

| Found by | Fault |
|---|---|
| An older end-to-end test | A housemate could save a withheld attachment from the author's own records, which the personal server had stopped guarding. |
| The files of an earlier release, and two seeds of 16 | A root key that had signed a revocation was awaited as a device. It never reports. |
| A seed | A banned member's role returned after she had finished. She had no view in which to see that the seal now waited for her. Someone who is out now reports at once. |

A reply whose parent had returned void was stored without its parent's id, so the log held an edit that nobody had signed. The packed form took the
parent from the entry, and checked only that the edit encoded as it was signed. Such a reply is now kept whole. A log that already has one cannot be mended.

## The random test

`checker/run.sh aftermath` now plays the operator too. It checks that no seal waits for anyone who is back, ends the rest, and waives them two seconds
later. A moderator's closing binds every later text until then. Of seeds 1 to 175, run on three successive debug builds, 174 held. The other was the
new check's own mistake: it took a member's absent device for their returned one.

## Under heavy load

Seeds 9001 to 9200 of the random test ran twice on a machine with up to eight busy threads for each core, and CI's four beside other tests. Earlier runs on a calmer machine had shown none of these.

| Seeds | What failed | Cause | Now |
|---|---|---|---|
| 9008, 9122 | A member was shut out of a private group by their own server. | They had joined, left and joined. The leave returned last and was saved void, and the server read `saved` as having left. | A returning leave's verdict sets no standing. A test of the link covers it; we could not get that order from real processes on demand. |
| 3, 9017, 9061, 9145 | A join still waited after its seal had ended. | One who joins a private group has no view, and the pause had grown to 30 s. | It grows to 10 s. |
| 1 | A carried edit was rejected after the loss. | Its author learned the verdict from a peer's frame, and never asked for the receipt. | It asks. No test forces that race. |
| 1, in a later run | A text stayed blank after its author's hiding ban was lifted. | Told `withdrawn`, readers did not ask again for 30 s. | A post that shows again is asked for at once. |
| 9016 | A join was never reported as lost. | It was reviewed while its invite was out on a trial, and so only followed that. | Followers are reviewed again. |
| 9099 | A limit on a channel came back void. | The channel had been closed since, so the check asked too much. | The check passes over closed channels. |
| 9139 | A seal waited for a banned moderator whose server was connected. | Not proved. Their server knew of its ban and so followed no view, and probably asked whether to report before the ban and the role were back. | [They now report without being asked](bugs/seal-waits-for-ever.md). |

We first took seed 1 for a fault of the check, because the verdict seemed to come after the loss. That was only when the checker had looked.
