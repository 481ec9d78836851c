# Feeds: frame length against delay

**The problem.** 4,000 entries a second, of 273 bytes each with their bodies, go to 1,000 readers from three 2-core nodes that also
write, and to 5,000 from two 3-core relays. 60,000 readers take 100 a second from four 2-core relays.

**How far to trust the figures.** They are single runs of 10 to 40 seconds on a 32-core Intel Xeon VM that was shared with compilers and other
tests, at load averages of 50 to 170. The same settings gave a visible p99 of 72 and of 176 ms in two runs. Medians and CPU times moved far
less. So this file records choices; it does not show that a limit is met. Variants were switched in a scratch copy.

| Short name | Workload |
|---|---|
| 1,000 | `hot-group.toml` for 10 s, with 5,000 members |
| 5,000 | The same with 5,000 readers, 4-core nodes, two 3-core relays and a 40 ms round trip: the worst day's audience, with no storm or fault |
| 60,000 | `full-house.toml` for 15 s |

## The shape

A reader is a cursor. The feed's pump pulls entries after its own head, and readers pull frames after theirs. I first meant to have the
apply thread push entries. Pulling made a gap impossible where the log meets the buffer, across a snapshot and across a change of upstream,
with no hand-over code for any of them. It also let a relay be the same code with no replicas.

## What a send costs

`experiments/sends/sends.c` sends one frame to 1,000 loopback sockets. CPU for each send, in µs, sender / reader:

| Frame | `write` | `sendfile` from one memory file |
|---|---|---|
| 500 B | 12.7 / 11.9 | 13.2 / 11.6 |
| 15 KB | 12.1 / 12.6 | 11.3 / 12.3 |
| 60 KB | 12.8 / 13.3 | 10.6 / 10.9 |
| 150 KB | 25.5 / 32.0 | 16.3 / 16.8 |

Up to 60 KB the bytes are free, so the cost is readers times frames. In the server a send took about twice this, since each connection's
state is cold in the cache.

## Frame length

Frames are at least `250 µs × (readers − 1)^(2/3)` apart, up to 200 ms, by the largest audience on any one node or relay. I fitted that by
hand to the three workloads, and then tried the factor. For 1,000 readers, 333 on each node:

| Interval | Visible p50 | Visible p99 | Saved p99 | A node's CPU in 10 s |
|---|---|---|---|---|
| 6 ms | 20.4 | 200 | 123 | 17.1 s |
| **12 ms** | 24.0 | 176 | 111 | 17.2 s |
| 18 ms | 27.8 | 120 | 70 | 16.1 s |
| 24 ms | 28.4 | 74 | 26 | 15.6 s |

In an earlier series the load tool's readers were starved for seconds, so it is left out. The median moves by about
half the interval, as it should. The p99 column is noise: 12 ms gave 72 to 111 ms in six later runs. CPU hardly falls, because the nodes were
nearly saturated and the write path's batches shrink to use whatever is freed. I kept 12 ms, which leaves room under 40 ms for a round of
sends. For 60,000 readers, 61 ms in place of 152 gave a median of 358 ms in place of 293: once a round of sends is longer than the
interval, shorter frames only add messages. For 5,000, 23 ms in place of 46 gave 228 ms in place of 116, with the load tool's readers
further behind.

### Short frames, sent in turns

That last series changed two things at once: how long a frame is, and how often a reader is sent to. For 60,000 readers a round of sends takes
most of the interval, so an entry waits up to 152 ms for its frame and nearly as long again for its reader's turn. Now frames are 50 ms
long, and the crowd is woken a sixteenth at a time, so each reader gets three in one send.

| `full-house.toml` for 12 s, on an AMD EPYC, one run each | Visible p50 | p99 | Four relays' CPU | The readers' CPU |
|---|---|---|---|---|
| One frame for each round | 156 ms | 304 | 6.6 cores | 8.0 cores |
| Short frames, in turns | 111 ms | 256 | 7.4 cores | 9.6 cores |

It is used only from 8,000 readers on. Below that the gain is under 50 ms, and a busy group's frames would become too short to send from a file.

### A feed on a saturated node

With one group at 64,000 edits a second on a slow host, its three readers fell 6 s behind and broke the rule on bodies. By reading, there were two causes. A feed that was
over 1,024 entries behind was filled by a read of low priority, and a connection wrote 128 KiB in each turn, however far apart its turns were.
Both limits are now sixteen times as large.

## What the first runs found

I expected the sends to be the whole problem. Three other things came first.

1. **A missing body costs a thousand calls.** Bodies from other nodes were read on the threads that were busy sending, and so missed their
   frames. Every reader then asked for them, which delayed the next bodies. Visible p99 was 7.0 s and saved p99 298 ms. Now a connection that
   joins a crowd moves to send threads, and a frame waits up to twice its interval, 30 ms at most, for a body. With either change alone there was
   no spiral (visible p99 80 and 117 ms, though in shorter runs at a higher priority). I kept both: the first protects writes, and the second does not depend on who is scheduled when.
2. **Probes cost as much as frames.** With a task and a timer for each, they took two fifths of a relay's time at 15,000 readers. They are
   now futures of the connection, and a round's answer is held until the frame that reaches it, so both can go in one write. A relay's sockets
   are also watched on the threads that write them. Visible p50 for 60,000 went from 417 to 246 ms.
3. **Falling out of the buffer fed itself.** At 10,000 entries a second, more than the load tool could read, all 5,000 readers passed the
   5-second buffer and turned to the nodes for the log and for each body. A node used 66 s of CPU. Frames now stay while anyone is still
   taking them, up to 30 s and 64 MiB; the node used 27 s, and readers got 94 GB in place of 53. That run also had `sendfile` and CUBIC, and its readers still did not catch up.
   `worst-day.md` has what a storm added to this.

## A crowd that is behind together

We had twice decided not to share reads of the log, since crowds no longer went there. They do after an outage: a restarted node's feed begins at its
head, and every reader who comes to it is behind. No given workload loses its majority under a crowd, so we wrote one, `overload/outage.toml`. The
figures are one run each of one seed, on a busy machine. The outage itself lasts 5 s.

| Readers who are behind | Visible p99 | The slowest | Waits of over 5 s for a body | The busiest node's CPU |
|---|---|---|---|---|
| Each reads the log, with bodies only near the head | 7.1 s | 11.8 s | 4 | 41 s |
| Each reads it with all its bodies | 24.6 s | 36.5 s | 68 | 70 s |
| **They share those reads** | 6.0 s | 7.3 s | 0 | 46 s |

The second row had mended relays in a large cluster (`growth.md`), and checked each post's state as well, which made the cost for each reader plain.

| How to share | |
|---|---|
| Grow the buffer backwards | It already drops retracted bodies. But the first reader would wait for the whole gap, and the limit on memory would trim what had just been read. Not built. |
| Frames on fixed boundaries | Long bodies end a frame early, so a lone reader could pay for 128 reads to reach its cursor. Not built. |
| **Take any frame that covers the cursor, even one still being read** | Readers fall into step after one frame. Chosen. |

## Smaller choices

| Choice | Tried | Result |
|---|---|---|
| Send threads' priority, 1,000 readers | Not moved; moved at nice 0, **5** and 15; one thread at nice 19 | Saved p50 11.0; 8.3, **7.0** and 5.6; 3.5 ms. The last raised visible p99 to 208 ms. |
| `sendfile` for frames of 32 KiB or more, 5,000 readers | Off, **on** | A relay's CPU in 10 s, in three pairs of runs: 19.1 and 17.8, 18.4 and 13.2, 17.6 and 16.5 s. No clear change in delay. It does nothing under TLS, and was [later removed](sends.md#sendfile). |
| Waking a crowd | In random order; **in the order last served** | No difference beyond the noise. Kept, because it bounds a reader's wait under overload to one round. |
| Congestion control | The machine's BBR; CUBIC | No clear difference. Left to the system. |

For 5,000 readers the load tool was the bottleneck, and the relays were half idle. Its round trip copied every byte through a queue. Leaving
the bytes in the socket until they are due took visible p99 from 360 to 208 ms.

## Freshness of the server's own answers

A lease of 10 seconds would have spared most reads a round trip. But a node that was cut off would then have called its answers fresh, and
let new readers into private groups, for that long. So every call waits for a confirmation that began after it arrived, merged with all
other calls to that shard. The price is that calls say "stale", and private groups let nobody new in, during an election.

## Bodies that must not be sent again

The outside checker twice found a server that had passed on a retraction and then went back in time.

| It went back by | Mended by |
|---|---|
| Restarting, and replaying its log | A replica gives out no body until a majority has confirmed it once. |
| Restarting, and taking frames from a peer that was cut off | A feed sends no body until it has reached a confirmed head. |

**A wrong guess.** The cache sees a retraction a moment after readers can, so we had every frame that stopped short of the head check its posts' state, and took that for
rare. At 64,000 edits a second it is nearly every frame, and dearest when the feed is behind: its readers fell behind for good, where the build before kept within 5 s. The
workload's limits did not show it, since none is on visibility. A frame that leads its feed needs no check, because the feed has passed on nothing later.
