# Cost follows attention

A personal server took every post of every group, with its text, and probed each group every three seconds. Nobody had to be looking. These figures are of `f656bfe5`, one run each.

| Before | Figure |
|---|---|
| A real server in a group of 5,000 members with 4,000 edits a second | 583 kB/s from the host, 22% of a core, 47 MB/s of writes |
| The host's cost for each of 6,000 idle servers, in 300 private groups behind one relay | about 260 µs a second |
| Live p99 in a storm of 200 servers, with connected servers following and not following | 1,278 ms and 99 ms |

The last line showed that the storm's delay in the whole-network workload was frames for servers that nobody watched, and not admission.

## One poll for a connection

`#poll` asks for every followed group's head. A server gathers polls for half a second and then probes each of their feeds once, all at the same moment, so a node's
rounds of confirmation merge by shard. The answer lists only the heads that have changed, so 500 quiet groups cost a few bytes.

| Option | Why it was kept or left |
|---|---|
| Answer from the last confirmation, and say how old it is | Left. It needs no wait, but it is a lease: it trusts the server's clock across a freeze. |
| Give each feed its own phase | Left. It spreads the answers, but probes of one shard no longer coincide, and each costs a round of Raft. |
| Count a poll as owed, like a probe | Left. A client pings after 80 ms of waiting, which would cost more than the poll saved. |
| Let a group fall back to its own probe 7 s after its last confirmed poll | Kept. All that finds a cut-off or frozen server is then unchanged, and the view is still fresh at that point. |

A group that someone is looking at still probes by itself, since its probes tell the host how far readers lag. Only these options' arithmetic was done; the last alone was built.

## Following only the common section was skipped

It was to be the small first step. The hot group's common section has 140 retractions a second, and each of its frames has a signed header that lists nine hashes.
By our estimate that is 20 to 70 kB/s against a limit of 3, and it brings no counts of posts. So it would have broken unread counts and still missed by ten times.

## Summaries

A summary is pulled by the poll, and never pushed. Its reader has no task on the server and is not woken by frames. Each feed keeps one digest of the few entries that
a summary may name, at 24 bytes each, and a poll scans the last five seconds of it.

- **It is not signed.** It gives the numbers of the members' own entries, and the client fetches those with `getLog`. So a record is erased only on the host's signature, by the code that frames use.
  A relay could leave a number out, and that device would keep its member's retracted record. A signed list for each reader would cost a signature a poll, and a relay has no key.
- **Witnesses are drawn on the server,** one in `members / 16` for each retraction. A witness hears up to 5 s later than by frames, but the first of sixteen hears within about a second.
- **The digest has exclusions of its own.** The buffer forgets its own after 5 s, so one ban would have had every reader of summaries judged again.
- **Summaries outlive the jump.** A sweep searches the log from a member's oldest post, so a jump at each opening would have cost the host a search of up to 50 million entries.
  Summaries go on until they have covered the jump, and the view notes that it has heard of every own retraction. Only a gap in them calls for a sweep.
- **Mentions count as attention.** Only a text tells whom it mentions, and released readers refuse a new field in an edit. So an open tab or a push subscription keeps every group whole,
  and a tab that opens on a group which was set aside fetches the newest 2,000 posts of each channel. That is as far back as a tab looked before.
- **A server with peers sets nothing aside.** It judges a peer by its view's list of members, so an old view could hand a text to someone who has been banned since.

### When a group is busy

A burst allowance of a few hundred kilobytes would make short workloads look best. But a lively evening, or one member's backlog, would then wipe an ordinary group's offline history.
So the bucket is as large as a view's room for bodies, 8 MiB: a burst that fills it has pushed that history out anyway. Catching up does not count. All buckets drain at 2 kB/s together.
A group of ten edits a second takes over an hour to fill its bucket, so the load tool starts such groups set aside, as a server that has long been running has them.

### What failed

The test of a lost retraction failed twice and then passed. A server unfollowed the group a second before its first poll. It had been the feed's only reader, so the feed could close in that second,
and the new one began after the retraction. The summary then had a gap, and nobody witnessed it. We found that by reading, after first suspecting the witness's code.
Unfollowing later would have mended that one case. A change of node leaves the same gap, so a feed that is opened for summaries now reads its last 4,096 entries first.

A review found that a restart forgot that a group had been set aside, so a tab looked for mentions only in the posts that happened to be held. A stored view that has only its core now says so.

## A signed mark

Two faults had one cause: the server believed that it had heard everything because nobody had said otherwise. A relay could leave a member's own retraction out of a summary,
and a server that was away longer than a feed remembers witnessed nothing of the gap. Now the view stores a mark, up to which the host has signed that nothing is untold.
`getSummary` moves it every 60 to 120 s, and at once after a gap or a jump. Polls are only the fast path.

| Option | Why it was kept or left |
|---|---|
| Sign each poll's summary | Left. A relay has no key, so each poll would go to a node: by estimate 20 µs a second for each server, which is the whole budget. |
| One signed list of all retractions for each stretch, which relays could cache | Left. It is 140 retractions a second for every reader, over 1 kB/s. |
| Sweep with `getOwnPosts` now and then | Left. It searches the log from a member's oldest post, for each member, and finds nothing to witness. |
| **The same summary, of any range, signed by a node** | Kept. Nodes read each stretch of 16,384 entries once for all who ask, with the code that feeds use. |

Only the last was built. It made three things needless: a new feed's reading of its last 4,096 entries, the sweep after a gap or a jump, and the polls that covered a jump.
The stored view also has the group's bucket, so a restart no longer forgets that a group is busy. Catching up still does not count towards that, for the reason above.

**A review found that unsigned summaries could still defeat the signed ones,** since the client kept what both had said in the same fields. The only test had a relay that left a number out. These three add one:

| The relay's lie | What happened | Now |
|---|---|---|
| It names the member's retraction as one to witness. | The number counted as named, so it was dropped from the signed summary, and the mark passed it for good. | A number is remembered with its kind. |
| It names an own entry beyond the head. | That was never fetched, so the mark stood still and no more signed summaries were asked for. | The mark waits only for entries up to itself. |
| It claims a gap beyond the head. | The group had untold entries until a restart, even once the lies had ended. | A signed summary that reaches its head drops what polls have said of later entries. |

The tests are in the client's `summaries.rs`, in virtual time. Each of the three failed before the fix.
A second review read the fix, and found no way left to hide a member's own entry. A relay's false count of posts still stands until the group is opened.

## What it gained

Each figure is one run of a release build, on eight or nine cores of a busy machine. The later build also has that day's changes to feeds and relays.
Polls and summaries were built together, but the idle run has no busy group and the hot run has one group, so each shows one of them.

| Run | Before | After | Limit |
|---|---|---|---|
| A real server in the hot group, nobody looking, over 30 s: bytes from the host | 583 kB/s | 732 B/s | 3 kB/s |
| Its share of a core | 22% | 0.3% | 1% |
| Its writes, which storing views in parts also cut | 47 MB/s | 21 kB/s | 50 kB/s |
| `hearth read` of 50 posts there, on loopback: the first, and the next | | 59 ms with 413 kB, and 38 ms | 100 ms |
| 6,000 idle servers: nodes and relay together, for each | 250 to 290 µs a second | 70 to 90 | 20 |
| Their memory, for each | 139 KiB | 113 KiB | 40 |
| What such a server receives, at p90 | 226 B/s | 67 B/s | |

The idle figures divide all of the host's cost by 6,000, so they include what 300 feeds and three nodes cost with no reader. Before the change, 600 servers cost half of what 6,000 did.
We did not profile what remains. The likeliest part is each feed's probe in each round, which is up to 600 a second here.

A phone's delay was not measured: the load tool does not time a reader whose line is limited.

## Bodies on a thin line

A call asked for up to 128 bodies, whatever their size, and a reply counts only when it is whole. With 25 kB texts on 256 kbit/s, and connections that a balancer cut after 30 s, none ever arrived.
A call now stops at 64 KiB, and a view brings at most 256 KiB of bodies. The last five texts then came in 49 s, on a busy machine.

## What is left

- A member with notifications on, or a server with peers, still takes the hot group whole. The first needs senders to name whom they mention, and the second needs a summary to name others' bans.
- An open tab wakes every busy group of its member, and all channels of each.
- The load tool's servers witness nothing. Real ones do.

## The load tool had become too kind

At first the load tool's servers left a busy group set aside when their members wrote to it. A real one opens it for 15 seconds, and most of the hot group's members write more often than that.
A review found that this took most of the load out of `whole-network`. The tool's servers now do as the real one does. No figure for that workload was taken in between.
It shows the next step too: a write should not need every frame of its group. [Resting](resting.md) goes on from there.
