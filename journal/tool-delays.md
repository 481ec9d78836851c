# The load tool's own delays

## The problem

On the worst day the tool used 11 of its 13 cores in calm, and 12 in the storm. Its timed readers were 30 ms behind at p90 and 152 at p99, though each of their workers needed only a third of a core.
That is part of every visible time. Readers' lateness also holds the backlog back, so it is part of the drain too.

## One task for all delays

Each link had two tasks, a pipe and two of the runtime's timers, which round up to a millisecond. Timed readers also had a second thread in each worker, so that their delays began on arrival. Those threads took 0.6 cores,
and a send to a timed reader woke three threads in turn.

Now one task tends all of a worker's links. It looks at their sockets at least every 2 ms, and takes the time of arrival from the kernel (`SO_TIMESTAMPNS`). Its timer is a `timerfd`.
Nothing is handed on before its delay has passed. Bytes that came between the same two looks all get the later time, which counts against the servers.

| Left | Why |
|---|---|
| The `nix` crate, for a safe `recvmsg` | It turns on a feature of `libc`, so every library would be built again. Three short unsafe calls stand in its place. |
| The whole round trip on the way down, and none on the way up | It is the same as setting the servers' clocks ahead, and would save a timer for each edit. But a reader can have a round trip of its own, and the figures would be harder to believe. |

Workers of readers also send their notices ten times a second, and not 250. Neither change was timed by itself. With both, and eight workers of timed readers in place of sixteen, those readers took 4.3 cores in calm, where they had taken 5.1.

## Who gets a core

One run of the worst day, with a short history, on 32 quiet cores of an EPYC (Zen 5). Every 3 s the workers changed their places, the crowd how often it reads, and the nodes the length of frames, each in a cycle of its own
([the patch](experiments/shortcut/factors.patch)). The figures are means of about ten seconds each, from 42 s on. The servers were the same throughout, so **none of this is the product's gain.**

| Timed readers; personal servers; the crowd | Visible p99 above saved p99, ms | Gbit/s to readers |
|---|---|---|
| All alike, as before | 99 | 39 |
| Anywhere; nice 5; nice 5 | 41 | 38 |
| Anywhere; anywhere; the idle class | 25 | 32 |
| **A core each; the other five cores; anywhere at nice 8** | 25 | 33 |
| A core each; nice 3; the idle class | 23 | 30 |

The last row starved the crowd as the storm began, and its gap was then 91 ms. The chosen row's two samples of that phase missed the peak. In the next run, which had it throughout, timed readers were 7 ms behind at p99.
Reading the crowd's sockets every 80 ms, and not 40, saved 0.1 cores and a tenth of the drain's pace was lost, so 40 stays.

## The crowd's probes

The crowd now waited for cores, and its probes told the relays that they were late. Backlog stayed at 35% of its pace, even under [a rule that ignores jitter](shortcut.md#the-pace). There were two causes.

- A probe passed three waits for a core: the read before it, its making, and its writing. A tenth of the crowd's rounds ended over 38 ms late.
- A client's time was set before it was given what had arrived. So a probe that was due left after the first frame, and not the last. With missing bodies, a third of all probes said 30 to 50 ms too much.

A reader's clock now stands short of its deadline until its socket was read one delay ago, within 8 ms. If not, it reads again, for up to 300 ms. A thread of its own writes the probe on time.
So a probe may be put off, but it has its whole round trip, and says only what its client has checked. A relay that is late, or a socket that holds over 512 KiB, still shows.
We turned down filling in a probe's number just as it is written, which is simpler, since the reader would then know of frames before their delay had passed.

**The first version failed where it was needed.** It covered only busy lines, and a line counted as quiet once its worker had not read it for 100 ms. So a starved worker lost the cover, and also read four times as often. The drain stayed at 102 s.
Now every line is covered, and a line stays busy until a read finds it empty. The crowd also has sixteen workers, so that each fits in what a timed reader leaves of a core. That costs half a core.

## The host's own entries

The tool's model still knows resets and not sequels. Every sequel follows a loss or a seal, which no workload has and the model does not know either. The outside checker has those.

## Connected servers

In `half-on-two-cores` the tool spends 55 to 65% of its time on frames for connected servers that are not timed. **They do not skim them yet.** A view regularly compares some of its pages with the host's, so one that kept no pages of posts would ask for others, and check less.
Remembering each frame's rebuilt entries for a worker's other servers would drop nothing. By the profile it saves about an eighth, and it was not built.
The tool did not cause that workload's waits of seconds: its orders were 22 ms late at p99, while all four relays were full.
