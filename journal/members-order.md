# The host keeps a member's order

## The problem

Clients kept the order by holding edits back. Sixteen bugs, found by models that tested or read the code, were three kinds. Each fix covered one case, and several caused or uncovered the next.

**A chain of `after`s was not transitive.** The host rejected an abandoned link at once, which freed all behind it.

| Case | What the client did about it | What that cost or missed |
|---|---|---|
| A carrier's unban passed its ban | Carriers got no edit that only a link kept behind one that it needs | Only texts and edits that set the same thing were covered |
| A carrier's new channel passed a ban | Carriers waited for all earlier links | Two round trips for two edits. A carrier that lacked a link, or was of an earlier release, did not wait. |
| The author's own server did the same (seed 652) | Nothing was sent behind a link that might arrive early | 400 hidings from a paired device went two to a round trip, which took another rule. 6 of 20,000 scripts still failed. |
| A leaving passed a slow post by a link that another device had unchained | What no carrier may have was not sent either | 60 queued pins took 9.2 s over a round trip of 280 ms |

**A personal server had to guess whether a failed ban left a reader in.** It had only its view to go by.

| Guess | How it failed |
|---|---|
| Any verdict frees the posts | A stranger read a post behind a rejected change to private, and a member one behind a rejected ban |
| Go by the view | An old view freed a post, or stopped one needlessly |
| Go by a fresh view | A view stays fresh for 10 s, and a verdict can overtake frames. The test needed 1 MB of other posts to show that. |
| Go by the host's reason | The host checks the right first, so `not_permitted` hid that the person was banned already |
| Ask the host where the person stands | A revoked device's ban is rejected out of turn, ahead of an earlier unban. Allowing for that then counted edits that were rejected in the same answer. |
| Put the verdict off until the host is in reach | No later post could go to a carrier. Stopping the posts instead stopped harmless ones. |
| Stop the post in the outbox | A carrier that had it got it saved |

One lesson of those stays as it was: revoking a device is not abandoning its ban, so texts still wait for that ban's verdict.

**Nobody but the host can see two copies of an edit.** A device searched 2,048 entries for another's copy. For a lost post it asked the host and then abandoned the post, which left a round trip in which a carrier could deliver it.
Writing the copy only after the abandonment's verdict [could leave no copy at all](bugs/failed-resend-kills-post.md).

## The rule

The sender states what an edit must follow, and the host decides. [Order](../docs/protocol/order.md) has the protocol. The choices below were made by argument unless a number is given, and no loser was built.

### Notes on rejected links

To have an abandoned edit simply wait for its turn would leave it with no verdict for as long as the start of its chain is missing. So it is rejected at once and leaves a note.

The retry names the link, and not the edit that the note leads to. By reading its code, 981eb36 unchains an edit that waits for its own ended `after`. Told of a pending edit further back, it would wait for ever.

The first run with notes hung at seed 131. A client that had never been told an epoch did not unchain. It does now.

A personal server of 0.1.0 cannot unchain. It frees a chain by abandoning the first follower of a missing edit, and notes made it abandon every one. So its abandonments leave no note. Telling them apart takes two signs:

| Sign | Why it is not enough alone |
|---|---|
| The sender names no epoch | A carrier of 0.1.0 would let an upgraded author's edits pass each other. |
| The abandonment lacks a signed mark | 981eb36 writes none either, and counts on the waits that upgraded carriers have dropped. |

The mark is an `after` of zeros. The nonce is taken by writes that may be repeated, and a real id could make a carrier of 981eb36 follow it down the chain.
If a newer carrier delivers the abandonment of a 0.1.0 first, that server has to abandon one more edit itself.

Anyone can build a long way of notes, by having links rejected in reverse. One wait reads 16, and then shortens the way.

### `behind` is for one edit, and comes first

The plan was one list of 64 ids for a whole run. That deadlocks: in a run of two posts, the second may be behind a hiding that names the first. So each entry has a place in the run, and there may be 512.

`behind` is checked even before abandonment. It is then exactly a hold that has moved to the host, and the client's reasoning about which edit covers which stays true.
The first version still failed 6 of 12,000 random scripts, all with a leaving or a handing over that passed a slow post. In the one that was traced, it relied on a link that had been sent while that post was passable. None of the 12,000 fails now, with carriers that lack links.

Moderation travels in runs of its own, so pins and bans that need each other by turns would still take a round trip for each turn. Moving such a ban into the backlog would stall it in a suspended group. It is sent in both.

### Guards

Naming the reader ("reject this if Eve can read") would need no state at the host, and would outlast a restore. But conditions were at first not signed, so any carrier could have had any post rejected for good.
So a guard is an id, and counts only if the host remembers it as that author's failure.

Review showed that this was not enough. A carrier that knew the id of one failed ban could have every later post rejected. Even `behind`, which seemed only to delay, could hold back the join in a run and have the post after it rejected.
So conditions are signed, by any live device of the author's, since a paired device sends runs that it cannot seal. That costs a second signature for each run that has conditions, which the node checks outside its batches.
Unsigned ones are not refused, because a device that has just been revoked would then list its sibling's edits as refused. They can only stop a run at some edit.

The load tool's model first allowed the rejection of any text that was written after a failure. Clients now record each text's guards, and the model asks whether that reader was in.

A guard that the host cannot judge gets a wait, never a pass, and the client then gives the text up as before. So it does past 32 failed guards. More would cost a look-up for each guard and text at the host, and as much again on the member's disk.

A guarded text goes to paired devices and exports with the old refusal beside its guards. An earlier release reads the refusal and a new one the guards, so neither needs to know the other's version.

### A copy names its first sending

| Where the tie is | Against |
|---|---|
| Beside the run | A carrier drops it. Keeping copies from carriers would strand a member who reaches only peers. |
| A new field of the edit | Released carriers and paired devices refuse it. |
| The nonce alone, as before | The host would have to index every edit's nonce, and could not find the original. |
| **The nonce and `after` together** | Chosen. The copy has no `after` left for its order, which `behind` now gives. |

A lost post that returns beside its copy is saved void. Rejecting it would strand its replies, and an audit sees no rejection, so it could not move them to the copy either.
Its retraction at first left the copy on show, and now takes it. At first its revisions, reactions and hidings were not moved, and both channels stayed. [One rule](twins.md) has replaced those cases.

Copies name the first sending, and not the copy before, since that one may never have reached the host. The search of the log stays, for copies by earlier releases.

## What it gained

Each row is one run of the same `hearth-load`, built for tests, on three cores of a busy machine. Against a release build of 981eb36 the client holds edits back much as that release did, so the counts compare the two designs. The storm's times do not mean much.

| | Against 981eb36 | Now |
|---|---|---|
| 60 queued pins over a round trip of 280 ms | 9,218 ms | 1,139 ms |
| The storm's queues and mix on 119 servers, 34,500 edits: runs for each server | 39 | 22 |
| Edits that were sent | 41,108 | 34,556 |
| Edits that were told to wait | 6,566 | 18 |

A server's queue is spread over all its members and groups, and each pair needs a run of its own, and another for its retractions. That is the likely floor of what is left; it was not counted.

## What stays

- `outbox/order` still works out what may pass what, and `link/waits` still parks and lists the edits that wait for a lost one. The host knows neither, so little of them could go.
- A post that left its device before that had heard of the ban can be saved. Nothing tells it from one that was written knowing of the failure.
- A founding whose shard has died stays pending. It may have been saved there, so that is the true answer. It was only read, not played.
- After a host of 0.1.0, no carrier is given what follows an invite. Chained, it would wait for that host's upgrade, and unchained it could pass the invite.
- A copy that is retracted with no host in reach and no view of it cannot be tied to its rejected original. That is now done once the host is back, with no need of a sync.
