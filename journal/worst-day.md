# The worst day: first views, and a crowd beside a storm

## The problem

`worst-day.toml` missed all 13 limits, and saved 5,200 edits a second. Our guess was that reads starved writes because nothing ranked
them. That was true, and the least of seven causes. Each hid the next.

**How the figures were taken.** One run each, on a 32-core AMD EPYC virtual machine, of the worst day cut to 25 s, with 200,000 edits of
history, the storm at 6 s and no fault. Compilers shared the load tool's cores in most runs, and writes got faster meanwhile. So only
large differences mean anything. The paced group cannot drain in 25 s.

| Step | Hot verdict in the storm, p99 | Hot visible, p99 | Returning servers' views, p99 | A node's memory |
|---|---|---|---|---|
| Start | never | never | never | 4,575 MiB |
| 1. Views start at the head, and reads take turns | 6,369 ms | 3,533 ms | 4,241 of 7,978 had them | 1,916 MiB |
| 2. Feeds get memory by their readers | 1,376 ms | 1,430 ms | 8.6 s | 2,402 MiB |
| 3 and 4. The tool's slow lane, and less backlog in flight | 130 ms | 927 ms | 5.3 s | 1,995 MiB |
| 5 and 6. Busy feeds share one pace, and backlog gives way | 133 ms | 495 ms | 8.9 s | 1,999 MiB |

## 1. A first view cost the square of the load

A view began at a checkpoint, up to four seconds old, and then took every entry since. In a storm both the number of views and the length of
that tail grow with a group's size. By arithmetic, 75,000 views at 150,000 edits a second come to about 250 GB of tails. Each also opened a
feed, probed it, and looked up 50 bodies by verdict. The threads for clients took 30% of all processes' time, and the apply threads 14%.

| Option | Verdict |
|---|---|
| Encode the tail once, and share it | Saves the encoding but not the bytes, which readers must still take and apply. |
| Checkpoint more often | Shortens the tail in proportion, and multiplies the cost of flushing. |
| Send only the entries that touch the pages | The host signs sections, not single entries, so nothing would prove that a retraction was not left out. |
| **The host signs the pages as they are now** | One call. Chosen. |

Only the last was built. It gives up a Merkle proof for the first pages, but a proof leads only to the same host's signature. The reader
still gets the log's peaks, and holds its root and its pages against later checkpoints. The reply was confirmed by a majority after the call
arrived, so it is as good as a probe: a returning server needs no feed at all. Its bodies come from the pages just read, with no look-up.

A view now costs a node about 0.4 ms. We had planned to cache replies for each group and channel, on relays too. At that price it would
save a few seconds of one core in a storm, and add a place from which a retracted body must be erased. So there is no cache.

The same call replaced reading the log to bring an old page up to date (see `partial-views.md`).

Reads run on threads of low priority, three at a time from each of three lines: feeds, relays and clients. A client stands in line once.
We did not measure this apart from the new call.

## 2. The hot feed lost its buffer to the small ones

Feeds share 128 MiB, and past that each was cut to 64 KiB. A storm fills that in five seconds. The hot group's readers, one frame behind,
then turned to the nodes for the log, which a relay gets without bodies, and then for each body. Their sockets grew to megabytes each, and
the kernel spent 19% of the machine's busy time on fresh pages. Memory now goes by readers, and a socket holds 128 KiB unsent.

We had also meant to share reads of the log between readers who are behind. With views at the head and this mended, crowds no longer go there.

## 3. The load tool delayed its own verdicts

The median verdict took 1.3 s, while a timer in the gate showed 170 ms. A worker runs 13,000 personal servers on one thread, and hundreds that
were checking views stood in its run queue. Its measure of lateness missed that, since the schedule is polled ahead of the queue. They now
enter one at a time. All 8,000 check their views in full, where 200 did.

## 4. Live edits waited behind backlog

A live edit can pass other shards' backlog but not its own. In `storm.toml` one shard has live edits. Here all have, or have reads, so live
edits were in flight for 130 to 190 ms, as long as backlog. With a target of 15 ms in place of 120 they took 15 to 25 ms, and the storm
still ran at 150,000 to 200,000 edits a second. `overload.md` has the window that came of this.

## 5. Small groups were paced as if they were alone

Frames were paced by each group's own audience. A group of 130 readers, draining its backlog, could then send 21,000 messages a second, against
the hot group's 54,000, and there are dozens of them. Each busy feed is now paced as if it had half of all busy feeds' readers. A crowd's
backlog is also held to 10,000 entries a second, since a group with 130 readers had been allowed 115,000. These rates are by
arithmetic. A relay's CPU time over the run did not change; the hot group's p99 late in the storm halved.

## 6. The pace assumed the hardware

Five thousand readers of 4,000 live and 6,000 queued entries a second take 13.6 GB a second. Two 3-core relays send that with about 2.3 cores
each. When the readers were starved of processor time, the fixed pace left them ever further behind, until they fell out of the buffer
and bodies never came. Now a crowd counts double for each second in which a quarter of its frames are taken late, up to eight times. That slows
backlog and lengthens frames. With private groups and TLS, the hot group's median rose to 900 ms and was back at 200 ms two seconds later.

The signal was late: sockets hide the first 400 ms or so. It prevented a collapse, and did not hold a limit. [Section 8](#8-asking-the-readers) replaced it.

## 7. A few live edits joined the backlog

The limit for the slowest hot edit is 1.5 s, and some took 20 s or more, because they waited in the paced backlog.

- An edit written between `connect` and the server's greeting counted as written offline.
- About a dozen in each run revise a post, or toggle a reaction, that a queued edit also changes. They must follow it. The outbox now sends
  such a backlog as live, if it has at most 2,048 edits. Our first version moved it into the live queue, where it held up the member's other
  edits, and a test said so.

## 8. Asking the readers

The first full run passed 7 of 13 checks. It was well from the storm's fifth second on, and had two faults.

**The first four seconds.** Visible p99 was 1.6 to 1.8 s. The hot group took its full pace of backlog at once, beside 9,500 retractions and 8,000
new connections. The relays had processor time left. It was the readers who were short of it, and a relay cannot see that until their sockets are full.

**The last twenty.** The storm took 67 s. Once one of two nodes had only a trickle of the hot group's backlog left, it still kept half the pace.

| Option | |
|---|---|
| Watch the unacknowledged bytes in each socket | A reader's kernel acknowledges what its program has not read. Not built. |
| A slower fixed pace | The hot group's 285,000 queued edits need 4,750 a second to drain in time, on any hardware. Not built. |
| **Readers put their number in the probes that they send anyway; the pace starts at a tenth; nodes share it by use** | Chosen. |

A reader is judged against its own least lag, so a distant one is not late. A review by reading found that one reader could outvote a crowd by
probing often, so each is now heard once in two seconds. Frames used to grow up to four times as long for a late crowd, which by itself broke
the limit. They now grow by half at most.

On the worst day cut to 20 s, with the storm at 6 s, the hot group's visible p99 was 1,746 ms before. In three runs after, it was 413, 258 and
810 ms; other programs shared the load tool's cores in all of them, and the whole test suite in the last.

**A wrong guess.** I looked for the remaining delay in checkpoints, since all 64 shards took theirs in the same second. They are now spread out.
But timers in a node showed two larger causes. Syncs on the shared disk stalled for up to 200 ms on all three nodes at once. And on one
follower the hot shard's commands queued for 100 to 400 ms: every view's confirmation makes its shard live, so "live shards in turn" had become
"all shards in turn", with one small command a turn for the hot group. The hottest shard now gets as much as all the turns together.

With all of this, three full runs in a row passed every check; [Performance](performance-0.1.0.md#the-worst-day) has them, and two on short hardware
that did not. In those two, a few live edits took as long as the storm. The outbox put a live chain behind the backlog if reconnecting had
taken three seconds. A short chain now stays live for 15. That this was the cause is read from the code, and was not isolated.

## Walkers, ticks, classes and guests together

[Walkers](walkers.md), [ticks](ticks.md), [classes](classes.md), [paid texts](paid-texts.md) and [guests](guests.md) were built side by side, each with trials on a few cores of a busy machine.
Then all were timed at full size against 981eb36, alternately and three times each. [Past runs](past-runs.md#with-5000-readers-on-one-machine) has every run.
Visible p99 in the storm and after the kill about halved. No limit on visibility is met, the drain did not move, and the storm's saved p99 got worse, from about 150 ms to 240.

These are the medians, over each phase's seconds, of the hot group's p50 and p99 in ms. Each cell has the three runs of aca9596.

| Seconds | Visible, p50 | Visible, p99 | Saved, p50 | Saved, p99 | Each relay's CPU, % of 300 | Gbit/s |
|---|---|---|---|---|---|---|
| 3 to 19, calm | 79, 81, 76 | 113, 119, 111 | 48, 49, 48 | 56, 58, 57 | 271 to 278 | 23 |
| 20 to 28, the storm begins | 613, 616, 218 | 1,211, 1,542, 1,054 | 74, 101, 81 | 123, 184, 155 | 280 to 287 | 23 to 30 |
| 28 to 39 | 104, 138, 118 | 158, 546, 236 | 59, 70, 63 | 78, 110, 86 | 269 to 284 | 21 to 24 |
| 42 to 55, after the kill | 86, 96, 90 | 132, 160, 142 | 51, 55, 52 | 65, 76, 66 | 265 to 272 | 25 or 26 |

What this shows:

- **The relays are full even in calm,** and carry hardly more in the storm. To drain in 60 s they would have to carry twice as much. So the drain is set by what a send costs, and not by the nodes.
- **The largest miss is between saving and showing,** in the storm's first eight seconds. That is when 8,000 servers return and ask for views. We have not traced how much of it is in the relays, and how much in the load tool's readers.
- **Short frames cost the load tool more.** Its timed readers are now over 10 ms behind in every second, so calm figures include its delay.
- **A smaller run flattered us again.** With 5,000 readers but only the hot group's traffic, and data in memory, calm p99 had been 75 ms.
- **The nodes' CPU time rose by 8%,** though cut-down storms on two-core nodes had halved it. Ticks of 2 ms, which only nodes of four cores use, are the first suspect. They were never tried by themselves.
