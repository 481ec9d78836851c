# Relays that answer

## The problem

With the whole network connected, a node spent 1.9 cores on reads and sockets and 0.12 on applying edits. A count of the requests showed that most grew with connected servers times
their groups: in a storm, 5,780 checks of access a second, 3,140 checks for losses, 1,610 reads to catch up, 1,360 inquiries, 1,180 signed summaries and 820 lists of own posts.
The rule is now that a node's work follows edits. The counts `asked.*` show what still reaches a node.

## The design

| Question | What changed | Where |
|---|---|---|
| May this member read? Where do they stand? | The relay mirrors the members, and says yes after reaching a head that was confirmed after the question. | `door/roster.rs`, `feed/mirror/` |
| Has the host lost this entry? | Each header goes up once. | `relay/lookout.rs` |
| Whose post is this? | One call in place of two, which the relay usually answers. | `client/home/lookup.rs` |
| A signed summary | One call for each group and quarter of a second. The node still signs each. | `feed/mirror/batches.rs` |
| What did I miss? | Ten minutes of a quiet group's frames. Short reads of the log are shared for 20 seconds. | `feed/keeping.rs`, `feed/past.rs` |
| A missing text | It is fetched once, and kept until an entry withdraws it. | `door/texts.rs`, `feed/fetching.rs` |
| Is my first post retracted? | It is not asked. The view has followed the group since before the post. | `client/home/sweep.rs` |
| Who holds this group? | It is asked for each shard. | `upstream/routes.rs` |

The relay only ever says yes, and judges nobody in a sealed group or with a revoked key. So a new reason to refuse either needs no change to it.

## What was measured

All runs are single ones of a development build. Three nodes, the relays and the load tool shared four cores of a crowded machine, so trust the counts and not the times.
The workload is `half-on-two-cores` cut down to 200 groups and 280 edits a second, with no storm.

| A second, at all nodes | 3,000 servers | 6,000 servers | At the relays, with 6,000 |
|---|---|---|---|
| Checks of access, inquiries, catching up, own posts | 0 | 0 | 58 follows, 1 inquiry |
| `findPosts` | 3.8 | 3.0 | 100 |
| Polls | 12 | 12 | 607 |
| Calls for summaries; summaries signed | 4.5; 8.6 | 6.4; 19 | 19 |
| Calls for bodies | 6.3 | 11 | 21 |
| `#seen` | 7.8 | 12 | |
| Holds; endorsements; new guests | 10; 9.7; 28 | 20; 19; 40 | |
| `getLog`; `getPosts` | 22; 15 | 22; 15 | 22; 15 |
| Cores of all three nodes | 1.26 | 1.24 | |

At this size most of those cores are the fixed cost of consensus, so the last row is weak evidence for the target of under 10%. What still doubles is one hold and one endorsement for each new connection,
and one signature for each summary.

An earlier run had only the mirror, with 7,500 servers. In its calm part the nodes got 9.1 lists of own posts, 23 calls for bodies and 37 `#locate` a second. In its storm, which overloaded the four cores, they got 41 lists and 30 reads to catch up.
That storm was not run again, and no change was timed by itself.

With 3,000 servers, the only relay was killed for three seconds. The longest time until a server noticed an entry was 15.7 s, against 7.6 s without the fault, and every promise held.
In the five seconds after its start the relay let in 7,000 readers. The nodes got one check of access, 130 reads to catch up, 200 calls for members, 2,300 holds and 3,600 `#seen`.
Those last are the next thing to remove: a cold relay has seen no header, and has no feed to judge the first by. The clients then asked for 18,900 bodies over half a minute, which the relay turned into about 20 calls a second.
Why they lacked so many is not known.

## Options that lost, and wrong guesses

- **One signed mark for each member,** under a root in each checkpoint, was to remove summaries and lists of own posts. It needs a new version of the rules, and a second tree on every relay.
  The guess behind it was that those lists follow returning servers. They follow first posts: a member who had no post had no sweep on record, so the first one asked for a list.
  Noting that the view has heard everything since then is 20 lines. Summaries remain, at one signature every 90 seconds or so for each server and busy group.
- **Storing that note as a finished sweep** was the first version, and was unsafe. Older records can arrive from a paired device, and after a restart nothing would have asked about them. So the note is kept only in memory,
  and only spares a sweep its call.
- **Resting groups ask for no bodies.** The first trial did that, and a member who then went offline would lack the text. They still ask once a minute, and the relay answers.
- **Dropping every text after 30 seconds, and keeping only entries,** needs no argument about purges, but each returning reader would ask for each text.
- **Pushing the map of shards** needs a new message. Naming the shard in `#replicas` took one field.
- **Retrying a failed batch of summaries for ever,** as the trial did, left calls unanswered while a relay was cut off. Each asker now gets the problem.
- **Fetching the members in the first reader's own future,** as the trial did, let one reader with a full socket keep all others out of a group. This was found by reading, and has no test.

## Checking the tests

`tests/server/mirror.rs` was run once with the confirmation, the check of seals and the withdrawal of kept texts taken out. The stories of a ban, a revocation and a kept text failed. Those of a seal and of a lost majority
had not ended after a minute. The story of a device that was revoked before the relay started passed without its guard, since a new feed is sent the last entry, which was that revocation. It now has a later entry.
