# Reads that lateness makes

## The problem

On 75 machines, in calm, 73% of clients' requests for bodies were repeats, and a node answered 360 calls for bodies a second. Bodies, proofs, summaries and catching up grew to 0.66 of its cores.
`nine-small-nodes` also failed its rule that no reader lacks a body for 5 s while its owner is connected.

We [counted](experiments/asking-once/counts.patch) why each body was asked for, and profiled `worst-day`, `nine-small-nodes` and [a cut with 9,000 connected servers](experiments/asking-once/connected.toml).
All runs are of builds without LTO, on a machine that was compiling on its other cores. Their data was in memory, but for `worst-day`'s. So trust the counts more than the times.

## One missing text kept a relay calling

Nearly all repeats were for an uncached text whose owner was offline. Each reader asks for that every two seconds, at a time of their own, and must be answered by a search that ended after they asked.
A relay gathered such questions for 10 ms. So one such text in a crowd's window made up to 100 calls a second at each relay, and a probe after each. By arithmetic that is 300 a second at each of nine nodes, which is about what they got.

| Option | Finding |
|---|---|
| Ask only for what is on the screen | Not built. The client does not know that, and a post that was shown must fill in within five seconds of its owner's return. |
| Answer from a search that is a moment old | Not built. `follow` and `read --fresh` take that answer to mean that nobody has the text. |
| Hold the call until the text comes | Not built. A server cannot tell a repeat from a question that must be answered now, so it needs a new field, and does nothing for released clients. A node would also need word of every offer that reaches any other. |
| **Hold a repeat until the next quarter of a second** | Chosen. It needs no state, and the turns go by the wall clock, so all relays' calls meet in one search. A call that names any body which has not been sought in vain is never held. |

[The workload](experiments/asking-once/crowd.toml) has 800 readers on two relays, with one or two such texts in their window. Each cell has seeds 31 and 32.

| | Before | With turns |
|---|---|---|
| The relays' shared calls | 1,159; 804 | 166; 231 |
| Calls for bodies at the nodes, with each reader's own first one | 1,969; 1,604 | 974; 1,038 |
| Confirmations | 4,725; 4,003 | 2,880; 2,909 |
| The nodes' CPU time, s | 6.0; 6.3 | 4.8; 4.9 |
| The relays', s | 3.3; 4.0 | 3.6; 3.6 |
| Joining at p99, ms | 313; 326 | 315; 309 |
| Clients' pings | 804; 714 | **5,176; 4,290** |

We had not foreseen the pings. A client pings a server that owes it a reply and is silent for 80 ms, and dials another if the pong is late. A repeat now counts as backlog does. With that the same two seeds had 796 and 704 pings, and the nodes took 4.7 and 4.5 s. That build also has other changes to the nodes.
A client of 0.3.0 still sends that ping, unless frames are coming.

## An uncached text left before its entry came

A replica kept such a text for six seconds from its arrival. If the entry was later than that, its frame went without it, and all readers had to ask its owner by way of the same late nodes. Where the owner had gone offline, the repeats above began.
It [now waits for its entry](bugs/uncached-text-leaves-before-its-entry.md).

## Repair read each post four times

After the kill in `worst-day`, comparing the cache with the state took 8% of all three nodes' time for 80 s. The node that had returned spent up to two cores on it.
It compared a hole's post, read it again to cache the text, compared it to see whether the text pinned files, and did so once more in the next round. A text that pins no files now closes its hole as it is cached.

To repair [40,700 texts](experiments/asking-once/repair.toml), the nodes' threads for reads took 0.25 and 0.38 s, where they had taken 0.50 and 0.56. Those posts were all still in memory. We did not time it with posts that must be read from disk.

## A thread for each read

tmpfs cannot be asked to read without waiting, so [each batch of texts had a new thread](bugs/hung-texts-stop-a-feed.md) while its caller stood still. A feed that was late read from files more often, and so grew later.
It has no device, and is now read at once. In `nine-small-nodes`, threads that ended during the run took 0.15 s of the nodes' 172, where they had taken 3.8 of 164. A host on ext4 or XFS gains nothing, and one on another file system that lacks the flag still pays.

## Proofs

A root that was shown again was computed again from the nearest milestone, which is up to 127 entries. Its own tree is now kept too, so a repeat reads none. That is counted by a test, and was too small to time here.

## What we left, and wrong guesses

| Idea | Finding |
|---|---|
| A relay that does not know a post [first catches up](experiments/asking-once/lookups.patch), and only then asks a node | In `nine-small-nodes` it then knew 5,631 of 6,408, which is about 1% of the nodes' time by arithmetic. On three nodes that were on time it knew none of 820, since those were old posts, and each cost a probe more. A member's edit would wait for a late feed, for up to five seconds, where a node answers at once. |
| Send each proof straight to a replica | Nine nodes passed on 500 to 1,000 proofs in a minute, and judging did not show in their profile. |
| Use [registrars](whereabouts.md) from six nodes | Nine nodes put 50 to 90 questions a second to each other, in all. Registrars would save half, and add a round trip to each search. |
| Raise the priority of calls for bodies | [Not built](bugs/uncached-text-leaves-before-its-entry.md). It is what we would try next for the rule of five seconds. |
| Ask for a body that a frame lacked without first catching up | Readers noticed 160,000 such bodies, and had to ask for 1,000. A later entry withdrew or replaced the rest. |
| A relay gives a post's current version | Each revision in a group that is set aside costs a node one confirmed `getPosts`. The relay would need a probe for each in its place, and a new field. |

We expected first questions for bodies to come from late frames. Of those that we could trace, about a tenth or fewer did. The rest were for windows that personal servers load when they begin to follow a group.

With 9,000 connected servers, the threads for reads took 7% of the nodes' time in calm and 8% in the storm. Of 15,700 calls and reads of the log, 7,100 were for entries that summaries name, 3,100 for versions and 2,400 for views.
The first two follow edits. We found no large cost that follows the number of servers, but this cut has under a tenth of the whole network's.
