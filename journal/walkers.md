# Walkers: sending to a crowd without waking it

## The problem

On the worst day 5,000 readers follow one group through two relays of three cores. In calm a post was visible after about 165 ms at p99, against a floor of 46.
A frame waited 46 ms to fill, and then woke 2,500 tasks on each relay. [Shorter frames alone](frames-in-turns.md) had failed, since each frame cost each reader a wake-up.
The hot group's backlog also crept: it was the last 90 s of a drain of 136 s.

## How it was measured

`experiments/sends/half-day.toml` is the worst day with one relay, its 2,500 readers, nodes of two cores, and a backlog of 56,000 entries for the hot group alone. It ran on 20 cores of a 32-core
AMD EPYC (Zen 5), whose other cores were compiling, with over 100 threads waiting. That makes a cache miss dear, and a send took three times its floor. Each row is one run. The runs with tasks were 8 s longer, on 17 cores.

## The design

| Question | Chosen | Left, and why |
|---|---|---|
| How a walker writes | A lock around the connection's own WebSocket | A lock beneath it, with our own framing and a copy of what the socket did not take. That needs rules for whose turn it is, and holds a private copy for each stalled reader. |
| Who walks whom | Parties of 32 in one line by due time, which any thread takes | An array for each feed and core. That has threads for each feed, must be pinned, and stalls a third of the readers when one core is busy. |
| How long a round is | From the processor time that it took | A constant for each reader, which is wrong by a factor of three between a quiet machine and a busy one. A round with no rest takes every core whatever the load. |
| Where the door is | One function, `Follower::step`, for tasks and walkers | A second, quicker check for walkers, which would have to be kept the same. |
| How a follow ends | Dropping its berth takes the party's lock | A sweep, which keeps a closed socket open, and can send a frame of an old `#follow` after a new one. |

With `busy` as the work of one round for each thread, the round `R` solves `R × (R − busy) = 3 ms × busy`. So a millisecond of work gives a round of 2.3 ms, and five give 7.1.
A party with no news leaves the line, so an idle server's walkers sleep on a condition variable.

Applying now pushes its entries to the feed, and a text that comes late wakes the pump, which had polled each millisecond. Neither was timed by itself. The door is still opened when the frame is sealed,
and takes the bodies from the cache: a body that was attached at applying would have been judged by a door that was kept across a wait.

## Frames and rounds

Visible, in ms, in calm. The tool's gain and the product's are mixed in the first step, whose tool was also the old one on 17 cores.

| Servers | Frames | p50 | p99 | A send, µs | Sends to a reader each second | The 200 timed views, cores |
|---|---|---|---|---|---|---|
| Tasks | 46 ms | 95 | 133 | | 22 | 2.4 |
| **Walkers** | **8 ms** | 63 | 81 | 13.0 | 73 | 3.2 |
| Walkers | 4 ms | 68 | 89 | 15.1 | 61 | 3.8 |
| Walkers | 2 ms | 73 | 206 | 17.2 | 51 | 4.6 |

I expected 4 ms to win, from a round of 7 ms. But the round was twice that, and a frame that is shorter than the round only adds work: half a microsecond for each send on the relay, and a signature's
check of 20 µs in each view. A longer rest (8 ms in the equation, for 3) saved 0.3 of the walkers' 2.4 cores, and cost about 2 ms at the median and 6 at p99.

With all 5,000 readers on two relays, on 24 cores, and with the nodes' data in memory because the shared disk stalled for seconds:

| | Calm p50 / p99 | p99 under backlog | Bytes for an entry |
|---|---|---|---|
| **Frames of 8 ms** | 61 / 75 | 91 | 137 |
| Frames of 4 ms, with bundles | 60 / 76 | 84, with a quarter less backlog saved | 143 |

| The 35 ms above the round trip, at p99 | About | Floor |
|---|---|---|
| Saving, with the tool's timers on both ways | 15 | 1.5 |
| The frame, the round of 14.5 ms, and the reader | 20 | 4.5 |

Two thirds of a walker's time are in the kernel, which on loopback also does the receiver's part. A ninth is one unlock in the kernel, probably of waking the tool's threads. The cipher has 5%, and the rest is some forty cache misses.

## One signature for each send: built, and lost

`experiments/sends/bundles.patch` is whole, with its tests and its part of the protocol. With each frame a node signs the digests of its last eight. A walker puts that ahead of the frames of one send, and the reader
checks it in place of their signatures. Nothing is deferred, a reader who does not ask gets none, and a wrong bundle only sends the reader back to the frame's own signature.

It did what it should: views cost 3.1 cores at 8, 4 and 2 ms alike. But the time that shorter frames saved went to a longer round, so p50 and p99 moved by 1 to 2 ms, and the extra bytes came out of the backlog's pace.
It is worth trying again when a send costs under 7 µs, or for readers to whom a signature is dear.

| Left on paper | Why |
|---|---|
| Headers that name the one before | Released readers rebuild the header, so each frame would be signed twice. A reader would also have to hold frames back until the last. |
| A signed header for each span of the last few frames | It needs nothing new of readers. But the relay would pack each entry some ten times over, and the tool's crowd would verify as many copies. |
| Checking one read's signatures as a batch | It only halves their cost. |
| Our own TLS records | By the profile it saves at most a sixth of a send, and we would own alerts and changes of key. |

`send` in place of `writev` took a function with 4% out of the profile. The whole send did not show it (13.7 against 13.8 µs).

## The backlog's pace

A reader's usual lag was the least that it had shown. In a quiet moment that is zero, so the round trip counted as lateness, and the threshold had to be 80 ms. Now the usual lag comes from
the age of the reader's own frame, which is never too low, and lateness from the age of the next, which is never too high.

| One relay | Visible p99 under backlog | Each server's drain, at most |
|---|---|---|
| Tasks, and the old rule | 423 | 18.9 s |
| Walkers. The pace falls when a quarter are late | 352 | 10.9 |
| The pace falls in proportion, from one in fifty | 194 | 12.4 |
| **And the tool's crowd runs at nice 5** | 148 | 12.7 |

The last row is the tool's gain. The timed views were the first to fall behind, at 1.5 µs an entry each, and as a twelfth of the readers they could not outvote the rest. With 5,000 readers, a threshold of 45 ms in place of 25
raised p99 from 91 to 459. There the backlog ran at about 3,500 entries a second, held by a tool that had 12 cores, while the walkers' time did not change. At that pace the worst day's drain would take 75 s.

Many of a backlog's texts are replaced or retracted by entries of the same frame. The tool gave every such frame to each unsampled client, to notice the lack and forget it. It now passes on only what is still lacking at the frame's end,
and the lacks that were noticed fell from 450,000 a second to 70,000. That was measured together with the shorter frames.

## The whole day, on a slower machine

There the first version was worse than these trials promised. In six runs of the whole worst day, visible p99 was 110 to 127 ms in calm (1,363 once), and 1.2 to 3.6 s in the storm, while saving took 0.2 to 0.5 s.
The drain was still 125 to 136 s. The relays used 290% of their 300% even in calm. In two runs they fell from 23 to 9–14 Gbit/s at the same cost, with the tool's crowd at its limit.

Two things were wrong. A rest of at most 3 ms is next to nothing in a round of 30, so little was left for newcomers and bodies. And once the backlog's pace was at its least, nothing else gave way:
short frames had doubled what calm costs both relays and readers, and that was the room which the storm had used before.

So walkers are now busy for at most three quarters of the time. And a crowd that stays late after backlog has given way gets frames up to five times as long, about what it had before.
**Neither change was timed before it was kept.** They follow from the first table, in which long frames cost a relay 1.5 cores and not 2.4, and the tool's readers 3.6 and not 5.1.

Both were [timed and cut back later](bytes.md).

## After a kill

With 1,000 readers, the leader was killed three times. The slowest post was saved after 893 ms and visible after 903, and in the other two kills the second's p99 was 5 to 9 ms above that of saving. That node may not have been
a relay's upstream. A small run that killed each node in turn showed no kill above its own noise, which was 300 ms. So a spare link for frames was not built, and the case of a survivor that is busy with handshakes is untimed.

## Planted faults

`experiments/sends/walkers-planted-faults.patch` switches on one fault for walkers alone, by the variable `PLANT`.

| The walker ignores | Caught by |
|---|---|
| A ban, or a change to private | `access`: `a_ban_is_the_last_entry_that_its_member_gets`, `going_private_ends_the_reading_of_all_but_members` |
| A device that is revoked in another group | **Nothing, at first.** Each such story also had an exclusion in the frame. Now `revoked`: `a_device_that_is_revoked_elsewhere_gets_no_further_post_in_any_crowd` |
| A pass that a revoked relay may have seen | `crowds`: `a_rider_whose_pass_a_revoked_relay_may_have_seen_gets_no_further_frame` |
| A full socket | `crowds`: `a_rider_whose_socket_fills_holds_up_nobody_and_loses_what_is_retracted_meanwhile` |
| An unfollow | `crowds`: `a_rider_gets_each_entry_once_and_nothing_after_its_unfollow` |

## What a review found

It read the walkers, the guests, the piles and the load tool, and wrote tests for what looked weak. Nothing here was timed.

| Fault | Cause | Now |
|---|---|---|
| Twenty readers on one server, a few of them jittery, could hold 2,500 on another at a tenth of the pace and at frames of 40 ms | A feed took the most readers from one server, and the least room from any other | A crowd under a quarter of the largest counts in proportion |
| Frames had no longest length | The cap of 200 ms went with the old formula, and its assertion too | Both are back |
| A refusal quoted an unknown field whole, at up to six times its length, and was counted as 256 bytes. Two dozen in one message would pass the limit of a shared link | The library's error was passed on as it was | It is cut at 512 bytes |
| A relay kept its own refusals for a client that did not read, 64 messages of any length, and charged nobody | The queue was bounded in messages | It is bounded at 4 MiB, and charged |

A new epoch, and a rider that calls while its socket is full, had no test. Both held.

| Change to the load tool | Is it looser? |
|---|---|
| Connected servers start with busy groups set aside, and a post does not open one | **Yes.** In `whole-network` the hot group's members took its frames, and now take summaries. A real server opens the group for 15 s at each post. Their clock for a post or a retraction stops at a summary, which brings no text. `worst-day` has no such servers. |
| The real server that a simulated one is compared with has no peers | It is the default, but nothing now measures one that listens, which probes every group. |
| A P-256 certificate, for P-384 | A storm's handshakes cost less on both sides, so figures from before it do not compare. |
| A delay begins when bytes arrive, lanes for writers, the crowd at nice 5, and its clients gathering for 400 ms | No work, check or clock is dropped. They take the tool's own waits out of the figures, so compare two servers only with one tool. |
| Lacks that the same frame explains | No. A client asks for none of those, and the frame's count of lacks is still checked in full. |
