# Readers who are behind

## The problem

On 75 machines, retractions took up to 78 s to reach readers. The cause was inferred: a reader falls out of a relay's six seconds of frames, catches up through the nodes' busiest line, jumps only when 100,000 entries behind, and then waits with the storm for a view.
After a zone was cut off, the median reader was 20 s late too, and no count showed why.

## The traces

[One workload](experiments/behind/stall.toml) fills three nodes of one core with a storm of connected servers, beside a hot group with 20 readers. [A script](experiments/behind/stall.py) stops the readers' processes, and meanwhile puts two busy loops on each node's core.
Each row is one run on eight cores. The load tool had three of them and lagged, so some of every delay is its own.

| Code | Hot edits a second | Stall, s | Hidden: median, slowest | Reads of the log for readers | Reads of named entries |
|---|---|---|---|---|---|
| Before | 3,000 | 10 | 6 ms, 11.0 s | 1 | 27,675 |
| Before | 4,000 | 18 | **9.3 s,** 18.2 s | 612 | 32,433 |
| Frames kept, same seed | 4,000 | 18 | **7 ms,** 18.5 s | 1 | 32,995 |

- **We guessed wrongly that any stall of over six seconds would show it.** A group's last 8 MiB are kept anyway, and a socket's buffers take more. A reader must be further behind than both.
- **A reader who fell out hardly gained.** The stall covers a third of the run, and yet half of all samples were over 9 s late. With the frames kept, the median was that of calm.
- **Named entries were 98% of the line.** The third run had them wait with relays' other calls. Unwatched servers' slowest erasure was then 33 s, against 29 in the second run and 40 in the first. That shows nothing, but they got a line of their own, which was not timed.
- No run here reached 30 s, and no reader jumped. So the rest of the chain is still inferred, and the jump is shown only by tests.

**The lateness after a cut** took two more runs, both on the earlier code. The script starves the apply threads of a node that relays read from.

| The other replicas | Slowest retraction | What happened |
|---|---|---|
| Both sound | 0.4 s | The relays had left the starved one within three seconds. |
| [The leader cut off](experiments/behind/cut.toml) | **36.9 s,** for one reader of 20 | The shard still acknowledged, but hardly any head was confirmed in time. Relays stayed with the starved node for 8 s, and later lost a few seconds each time that they gave up the leader. |

The late reader is [an open bug](bugs/moved-reader-is-not-let-in.md). Neither run had a late median, so we have not explained the 20 s.
The code allows them, though. A feed stays with a node that confirms nothing for as long as that looks busy and the last confirmation holds, which is 25 s.

## The rules

| Rule | Why in this form |
|---|---|
| A relay keeps a busy group's frames for 30 s, within the same 64 MiB. | A node does not. It has 128 MiB for all feeds, and can read its own log. |
| Named entries have a line of their own. | They no longer stand ahead of a catch-up, or of a jump. |
| A watched view jumps after 20 s without news, if a head has been ahead of it for 2 s. | It uses the clock that already ends an unwatched view's texts, so time offline and outages do not count. The trial proposed 8 s, but a jump skips entries that a listener wants. Without the 2 s, the first head after every long silence would cause one. |
| A jump asks with no nonce, and a relay makes one call for all who jump together. | We first meant the relay to hold a view. That needs every later withdrawal taken out of it. A call that leaves after its readers have asked needs nothing of the kind, and costs one trip in the nodes' line for checks. |
| A watched feed whose probe fails asks another replica for its number, and moves if those entries do not come within 2 s. | Lateness that the other shares still moves nothing. Only a test shows this rule at work. |
| After 26 s without news, a view shows no texts even if it is watched, and asks for none. | It is the last resort. It first needed [a relay to report that its host is down](bugs/outage-behind-relay-drops-texts.md). |

A released client still jumps with a nonce, and so waits with first views. An unwatched view does not jump by time, since a whole network's would do so together.

One test changed. In `no_false_head_makes_a_view_fresh_by_probe_or_by_poll` the lying relay passed calls on, so the client now jumped past it and was rightly fresh. That relay now answers with a view from before the retraction too, and the assertions stay.

## Sharing first views lost

On the worst day a first view took about 250 µs to build, which was 12% of the nodes' time in the storm's first 20 s. Of those points, bodies took 4.2, loading pages 3.1, encoding and signing them 1.9, and access 1.2. Checking the pass and encoding the reply added 3.2, and TLS more.
They come straight to the nodes: only 408 of 82,000 were for a relay.

| Option | Outcome |
|---|---|
| Keep a whole view while the head stands | Not built. The popular groups' heads move many times a second. |
| Let those who wait for the same channel ride on one view | Not built. The line holds 1.6 s of views, so by arithmetic half could ride. Each still needs its own pass, check, signature and encryption. |
| [Keep each group's encoded core and the bodies that its views have read, for 8 s](experiments/behind/shared-parts.patch) | Built. Each view is still read at the head and judged alone, so it can give nothing that has been withdrawn. |

These are two alternating pairs of [a cut with 38,000 views](experiments/behind/first-views.toml), under one load tool, on nodes of two cores. Under 0.5% was stolen.

| | Before | With the patch |
|---|---|---|
| Bodies that were not read again | | 69%, 69% |
| The reading threads' time, s | 18.1, 17.8 | 16.7, 15.9 |
| All the nodes' time, s | 75.3, 75.8 | 77.1, 74.6 |
| Servers had their views at p99, s | 12.4, 11.9 | 11.4, 11.4 |
| The backlog drained, s | 7.7, 6.9 | **10.8, 11.0** |
| Live verdicts at p90, ms | 61, 59 | **64, 63** |
| The same at p99 | 79, 71 | **80, 90** |

It saves about 45 µs of a view, and live edits and backlog were later in both pairs. We infer that credit charges only for building a view. Cheaper ones then come faster, and so does their uncharged part, which is about half.
The patch may gain once a view is charged for its pass and its reply too. That was not tried.
