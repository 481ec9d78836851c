# The load tool's share of the worst day

## The problem

Visible p99 in the storm was 1.5 to 1.9 s, nearly all of it between saving and showing, and nobody knew how much of that was the relays' and how much the load tool's.

**How the figures were taken.** The worst day at full size, cut to 38 or 52 s, on all 32 cores of an AMD EPYC (Zen 5) virtual machine. `perf record -a` ran for three seconds in calm, as the storm began, and late in it.
The servers are 57cfebad's in every run on this page, so **none of this is the product's gain.**

## What the trace showed

| | Calm | The storm's second second | Late in the storm |
|---|---|---|---|
| Saved, p50, ms | 46 | 141 | 72 |
| Visible, p50, ms | 60 | 517 | 95 |
| A relay's send, µs | 13 | 260 | 16 |
| Sends in a second, thousands | 332 | 14 | 220 |
| The tool's cores, of 13: writers, timed readers, crowd | 1.9, 3.8, 3.8 | 6.9, 3.1, 2.6 | 4.0, 4.1, 3.5 |

The 8,000 returning servers took seven of the tool's cores. The crowd ran at nice 5, so it starved, and its 4,800 sockets filled. The memory for those is allocated by the sender, and this
machine gives its free pages back to its host, so that touching one is very dear. `post_alloc_hook` took 27% of the walkers' time. Their round follows from their processor time, so it grew to a third of a second, for the timed readers too.
So the relays were slow, and the tool had made them so. I had expected to find timed readers waiting behind views, and that was the smaller part.

## What changed

- **Workers touch their memory before the run,** in huge pages: up to 896 MiB each, and a quarter of what is free in all. Only pinned runs do this. Fresh pages had been 6% of the writers' time and 4% of the timed readers'.
- **The crowd no longer gives way.** It needs half a core for each worker, which a fair share gives it. It has long slices instead, so that a timed client who wakes cuts it short. The threads that only keep time have the shortest. They had waited four to six times as long as they ran, and now wait about as long.
- **A busy socket of the crowd is read every 40 ms,** and is not watched in between. It is also read just before its client speaks, and while that awaits an answer, so probes report the same lag as before. Every byte is still decrypted and compared.

| One run each | Before | After |
|---|---|---|
| Visible p50 in the storm's first four seconds, ms | 202, 517, 531, 309 | 142, 197, 136, 93 |
| Visible p99 over its first 20 s | 698 | 269 |
| Saved p99 over the same | 312 | 145 |
| The dearest second's send, µs | 260 | 40 |
| The crowd's cores in calm | 3.8 | 2.9 |
| Visible in a quiet second, p50 / p99 | 60 / 72 | 59 / 75 |

The three were timed only together, and the first run had its storm at 8 s and a longer history. Huge pages did nothing for the timed readers in calm (3.8 cores before and after), against my guess of a fifth.

## Turned down

- **Computing when each timed reader would have been done on a core of its own.** It would take the tool out of the figure altogether, but the figure would no longer be a time that anything took.
- **Sharing a frame's signature check among a worker's timed readers.** It is a fifth of their cost, and part of what they are there to time.
- **Making the writers nicer.** It would spread the storm's first seconds out, and so flatter the nodes.

## Later findings

- **Reading a busy socket less often costs the relays.** On an EPYC without AVX-512, reading every 10 ms took 3.9 of the tool's cores and made a relay's send 14.7 µs. Every 40 ms it took 3.1, and 17.7 µs (one run each). The tool's cores are the scarcer in a storm, so 40 ms stays, and it counts against the product.
- **A fair share is counted by threads.** Six workers for the crowd got 3.1 cores as a storm began, which was too few on that machine, so there are now eight. Ten for the timed readers each needed over half a core during the drain, and a second's p99 was often 150 to 300 ms.
  With sixteen it was 90 to 120, at a tenth fewer bytes, but they take 0.6 cores more in calm, where p99 rose from 81 ms to 87. Other things changed between those two runs.

## What a review found

It read these changes beside `workloads/SCHEMA.md`, and timed nothing. They drop no check, and move no clock's start or end. The crowd still reads and compares every byte, and a timed reader gets none before its delay has passed.

- The tool's gain is large, so two commits of the servers can be compared only under one build of the tool. Newcomers' times also fell when those got their own worker.
- Connected personal servers share their signature checks within a worker. Timed readers would too, in a run with only one worker.
- A connected server's edit does not wait for the calls that a real one makes first, when the group is set aside. A real reply, reaction or revision can take two or three round trips more.
