# A relay in a storm's first seconds

## The problem

In `half-on-two-cores` live edits waited for seconds early in the storm, and [we had not found where](half-network.md#what-stood-in-the-way-then). The report's figures for each second showed it.
Each relay used all of its two cores for the storm's first 6 to 12 seconds. Every connection is a task in one queue, so a live edit, a pong or a newcomer's call stood behind thousands of openings and answers to polls, at each of its passes through the relay.
Only in those seconds did newcomers take over a second, and nearly all dials for a silent server were made then.

We had first suspected the nodes' line for views. But that workload asks for only 50 views a second, since connected servers resume theirs.

## The change

Polls, and readers whom nobody waits for, already waited for a round. They are now woken a few in each pass over the runtime's queue (`feed/release.rs`), so they get the time that is left over.
A follower's pass has its signatures checked after that wait. Those of a `#hold` are left to the node, which checks each offer that it comes to use.

| Option | Why it was kept or left |
|---|---|
| Threads of lower priority for patient connections | Left. An idle connection becomes a live one whenever a member writes. |
| A budget of time for each connection | Left. A connection that waited for its turn would not read its member's edit meanwhile. |
| A semaphore around the dear work | Left. A connection whose socket is full is not polled, and would keep its permit. |
| **One task that wakes them, and yields in between** | Kept. It holds nothing, and took the place of a timer for each poll. |

These are single runs on 32 cores, of builds without link-time optimisation. The second and third had changes only to the nodes, and the same seed as the last.

| | Before | Before | Before | 16 woken in each pass |
|---|---|---|---|---|
| Stolen from the nodes in the storm's first 20 s, % | 6 | 2 | 0 | 0 |
| Hot group visible at p99 then, ms | 1,162 | 1,486 | 1,494 | 183 |
| Its verdicts at p99 then; the slowest of the run, ms | 1,389; 3,533 | 1,778; 4,522 | 1,809; 4,950 | 196; 633 |
| The other groups' slowest verdict, ms | 3,317 | 3,724 | 3,487 | 755 |
| Newcomers' join at p99, ms | 2,048 | 3,684 | 3,585 | 396 |
| Returning servers' views at p99, s | 10.1 | 12.2 | 12.1 | 5.8 |
| Dials for a silent server | 3,050 | 3,675 | 3,645 | 39 |
| The relays' CPU, s | 504 | 493 | 487 | 478 |
| Checks met, of 18 | 7 | 7 | 8 | 11 |

The waking and the passes were not timed apart. Passes were 2.5% of the relays' time over those 20 s, and came as the servers returned.

## The relays' own time

The profile is flat, and most of it is misses of the cache: a poll touches a cold connection, and ten or twenty frames.

These are shares of the relays' samples in calm, in one run before the changes and one after.

| Change | Before, % | After, % |
|---|---|---|
| DAG-CBOR is written in place (`direct/any.rs`). The library sorts keys by giving each field a buffer. On the nodes this share went from 5.5 to 3.4. | 6.0 | 2.9 |
| A group's small frames leave together, and the search for a frame reads no other frame. | 17.3 | 15.2 |
| A message's header is read directly (in the storm). Decoding as a whole did not get cheaper, so the misses only moved. | 0.6 | 0.1 |

**Together they took the relays only from 478 s to 471 s,** which is within the noise. That run also had new gates on the nodes. Frames for resting readers remain the largest part, and only [sending fewer](idle-bytes.md) would remove it.
A hot group's summaries were 3 to 4.5% in the storm. They now skip most searches and divisions, which was not timed.

## What failed

Sixteen answers take about 5 ms, so we expected live edits to gain if [only one were woken in each pass](experiments/relays/one-in-each-pass.patch). They did not, and the simpler rule stayed.

| A typical second's verdicts at p50, p90 and p99, ms | 16 in each pass | One |
|---|---|---|
| In calm | 57; 66; 77 | 56; 66; 80 |
| In the storm's first 6 s | 81; 121; 247 | 85; 123; 231 |
| In its next 14 s | 65; 87; 136 | 71; 97; 160 |

That second run repeats the main gain: visible p99 was 183 ms in the storm, newcomers took 402 ms, 36 dials were for silence, and 11 checks were met.

## Views that did not settle

One run in three ended with thousands of these. They are no fault of their own. An unwatched view learns of an entry at its next poll, up to 7.5 s later, and the tool stops waiting 85 s after the storm began.

| The storm drained after, s | 76 or less | 79 | 81 | 82 | 84 |
|---|---|---|---|---|---|
| Views that did not settle | None, in 13 runs | 9,321 | 14,121; 17,046; 17,770 | 15,448; 19,284 | 29,895 |

So they end with a drain that meets its own limit of 60 s.

## Twice the servers

[Two workloads](experiments/relays) have the same 80 edits a second and 150 groups, and no storm. They ran unpinned on four cores of a crowded machine, once each, for 48 s.

| Servers; members | The nodes' CPU, s | The relays' | Holds, endorsements and new guests | Summaries signed |
|---|---|---|---|---|
| 3,000; 10,000 | 40.2 | 19.1 | 2,088 | 463 |
| 6,000; 20,000 | 39.3 | 23.4 | 3,654 | 968 |

An earlier pair with equal members gave 42.9 and 41.6. So the growth is below the noise, but at this size most of a node's time is fixed.
The profile of the half in calm is better evidence. What grows with servers there is about 2% of the nodes' time for old views that clients show, and about 2% for summaries and their calls.

## Cold relays

In [one run](experiments/relays/cold.toml) with 4,000 servers, both relays were killed for three seconds. The slowest server noticed an entry after 15.3 s, and every promise held.

Clients then asked for 41,000 bodies, which [had puzzled us before](relays-that-answer.md#what-was-measured). Frames had lacked only 893, and runs with no fault show the same.
By the code they are the tool's: a simulated server moves in with a neighbour's view, which has no bodies, and a resting group asks for those a minute later.

## First views

On the worst day they take 18% of the nodes' time in the storm's first 20 s, at low priority. The largest parts are reading bodies (3.0%), encoding and signing pages (2.4%), checking passes (2.2%) and encoding the reply (1.6%).
Sharing one view among askers was left. There are 82,000 of them for 24,000 channels on three nodes, the popular ones change many times a second, and each header names its asker's nonce. Only the encoding was made cheaper.
