# Simulating an overload

## The problem

Real nodes collapsed under a storm, and stayed down because of their clients' retries (`before-front.md`). One such run takes minutes and a whole machine, and cannot be replayed. The simulator
could not show a collapse at all, since nothing in it took time. The [`overload` workload](#the-model) now does.

## Choices

- **A workload of its own, with no consensus.** The plan was to add service times to the front of `edits`. But a collapse needs hundreds of clients, and `edits` steps four of them and whole replicas every
  millisecond. We did not build that. The new workload runs the real rules in memory and wakes a client only when it is due. A seed takes 0.2 to 0.3 s of CPU on a crowded machine. The two share their ledger.
- **Each client stands for fifty.** Retries keep a node down when the number of clients times the cost of a handshake is some seconds of its core. The real collapse had about 14,000 clients and 11,807 dials
  a second on three cores. The model has 350 clients and 15 ms for a handshake.
- **One model for both clients.** The old client and the new meet the same nodes, so the difference is the client's. The nodes have an order of work, but no budget that adapts, and send no excuses.
- **Calibrated by a client that never retries,** and not by the client under test. `experiments/collapse/patient-clients-and-probes.patch` makes the old client wait a minute for anything. What that client
  needs to recover is work that no design can avoid. We eased the overloads until it needed about half of the ten seconds.

## Finding a fair overload

Each row has 100 to 400 seeds. "Never" means not within 60 s.

| Scenario | Old client | Client that never retries |
|---|---|---|
| 100 writers and 160 absentees, who leave when done | 8% fail | |
| All stay, and probe a quiet group at 125 µs a probe | 95% fail | 88% fail, though it still repeated probes |
| A probe costs 40 µs, as if many shared a confirmation | 60% fail; 0.5% never recover | 1% fail; the slowest takes 15 s |
| 240 writers, 100 absentees, half the edits, and at most 6 s | 87% fail; 8% never recover | 1% fail |
| A storm or a restart, never both; views wait behind live edits; a handshake waits in line twice | **65% fail; 18% never recover** | **None fails; 2.0 s at the median, and 5.3 at most** |

Our first guess was that the storm's size would decide it. What mattered was how many clients stay connected and have something due, since each of them raises false alarms. And when a node restarts during
a storm, its clients all move to the next node, which then has two thirds of the work. That took even the patient client ten seconds, so the model cannot ask it of anyone. It is a real weakness of trying servers in their order.

**The model was wrong once, in a way that blamed the client.** Patient handshakes went straight to their own line, past the sockets' queue. A hello could then overtake a pong by seconds, clients moved
in circles, and the new client failed 823 of 2,000 seeds. A real handshake is read by the same threads as a ping, and waits for them twice. We changed the model after seeing that failure, and ran the other two clients again.
The lesson holds for the real node: **a hello must never be quicker than a pong.**

## Results

"New" is a draft of the client with a back-off and a retry budget. The last two rows are later builds, on the same 20,000 seeds.

| Client | Seeds | Failed | Recovery of those that passed: median, slowest | Dials in a seed that passed |
|---|---|---|---|---|
| Old | 400 | 260 | 5.5 s, 9.9 s | 1,160 |
| Never retries | 400 | 0 | 2.0 s, 5.3 s | 370 |
| New | 4,000 | 2 (520 and 3471) | 5.8 s, 9.9 s | 1,470 |
| New, silent for 200 ms before an alarm and not 100 | 400 | 0 | 5.5 s, 9.1 s | 1,350 |
| New, and a dial that has reached its server runs alone for 2 s and not 0.7 | 20,000 | 0 | 4.6 s, 8.8 s | 1,140 |
| New, with no pause ever doubled (`retry-without-back-off.patch`) | 100 | 92 | | |
| With the rules for a full network | 20,000 | 9 | 5.4 s, 9.9 s | 1,410 |
| **As it is: the dial runs alone for 2 s only after another server has failed or fallen silent** | 20,000 | **0** | 4.4 s, 9.5 s | 1,120 |

So the new client does not collapse, but it still dials four times as often as it must, and has no margin unless its hedge is longer. By arithmetic that costs 1.3 s more whenever the server that is dialled is frozen. We did not measure that on real processes.

Two faults were planted in the model's own door. With withdrawn bodies let out, the oracle stopped 29 of 40 seeds. With banned members let in, it stopped all 40.

## What it cannot show

The server's real budget, refusals and door are not in it. Nor are relays, Raft, lost packets, or a backlog that takes minutes.

## The model

`overload` tests that clients do not keep an overload going after its cause has ended. A crowd of 351 real clients uses one private group on three modelled nodes of one core each.
Each client stands for fifty, so its requests cost fifty times what a [real node spends](../docs/performance.md).

| In the model | |
|---|---|
| What takes time | Handshakes, every message, first views, requests for bodies, frames, and admitting and applying live edits and backlog |
| Who goes first | Sockets have half of the core, and are served in the order of arrival. The other half goes to live edits, then to views and patient handshakes, and last to backlog. Each half takes what the other leaves. |
| What is refused | A run whose line already holds two seconds of work |
| The usual load | 240 writers post, revise and retract, and 10 readers follow them. An outsider keeps trying to read. All probe a quiet group, as personal servers do. |
| An overload | For 2 to 6 s each node has 2 to 50% of its core. Meanwhile a reader is banned, and either up to 100 members return with backlogs and want views, or a node restarts. |

Each seed has two overloads. Work is *normal* if no member has waited over a second for a verdict or a view, and no reader lacks an entry that was acknowledged a second ago.

| Check | File |
|---|---|
| Work is normal ten seconds after each overload, and stays so for three more | `overload/mod.rs` |
| No withdrawn or replaced body leaves a node, and nothing of the group goes to an outsider or a banned reader | `overload/oracle.rs` |
| A client keeps no retracted body, and takes none back | `overload/member.rs` |
| Verdicts, entries and freshness are as in `edits` | `ledger.rs` |

The second check holds the real rules and pages against the log's entries. The code that sends is the model's, so it says nothing of the server's.
