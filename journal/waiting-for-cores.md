# Why a node's threads wait beside idle cores

## The problem

In the worst day's storm, [16 to 27 threads waited for a core](where-the-time-goes.md) while a quarter of the nodes' cores were idle. A live edit's time in the replicas rose from 2.7 ms in calm to between 9 and 14.

## Seven policies in one run

Two runs of one build differ more than any of these would, so [the nodes changed their policy](experiments/real-time/README.md) every 400 ms of one `worst-day`, on 32 cores. The host stole 3% in the storm and 7% after.
Cells have the hot group's time to be saved in ms, at p50 and p90, with the 40 ms round trip. Each rests on 1,200 to 5,000 edits, which are **one to four slots,** so one stall spoils a cell. The load tool was overloaded throughout.

| Policy | During first views: ticks of 8 ms; of 4 | While one node is down: the same |
|---|---|---|
| As it is | 68, 83; 81, 100 | 60, 73; 66, 101 |
| Consensus, the logs and the gate are real-time | 73, 99; 66, 82 | 61, 82; 53, 76 |
| **So are applying and the sockets** | 64, 84; **54, 69** | 56, 71; **51, 63** |
| Reads, backlog's gate and flushing are in the idle class | 72, 112; 63, 76 | 60, 79; 60, 83 |
| Consensus, the logs and the gate have a core of their own, and each apply thread keeps to one | 65, 73; 64, 79 | 64, 79; 59, 86 |
| The same core of their own, and reads keep to two others | 73, 96; 64, 85 | 58, 72; 56, 69 |
| Nice values from 0 to 16 | 72, 97; 70, 95 | 65, 330; 64, 86 |

Making other work yield gained nothing clear. Only real-time threads did, which the kernel puts on any free core. So the threads of live edits mostly wait for each other, on a core that they share while another is idle. We looked at no lock.

## The likely cause is the machines' own setting

We guessed that Linux stops looking for an idle core when the whole machine is busy. We did not test that, and a better explanation turned up: these virtual machines boot with `sched_vcpu_pack=15`, `sched_leap_ms=250` and no polling before a halt.
They seem to pack threads on few cores on purpose, since waking a halted core is slow on a busy host.

## Real-time threads were not kept

We had [built them](experiments/real-time/README.md), to be on only while some of the node's cores' time was idle. Their one run lost 41 to 55% to its host, and so cannot be compared, but it was bad.

- The log was written 10 to 25 times a second under 60% steal. Another run, with ordinary threads and as much steal, had 25 to 57.
- 112,981 edits had no verdict at the end, 4,066 returning servers never had their views, and one retraction took 32 s. That build also had [backlog's least window](late-host-backlog.md).
- In the few seconds with no steal, the median was 48 ms in calm, and 51 to 56 during first views.

Idle time also proved not to show that other threads get what they ask for: reads waited beside it. And to defeat the packing is to override the choice of the machines' owner. So the cure that is left is fewer wake-ups and hand-offs, and we made none.
On ordinary hardware the gap may be smaller. Nobody has measured that.
