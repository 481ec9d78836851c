# Leaving a lost zone

## The problem

When four of twelve nodes went silent in a storm, the slowest live edits took 27 to 29 s. Two earlier looks had found no cause. Elections were over in under a second, and p99 was ordinary.

We cut `overload/lost-zone` to a tenth, and ran it on four shared cores. The slowest edit took 18 s. On a quieter machine the storm was over before the fault, and one edit still took 10 s. So the storm was not needed.
The clients' counts pointed away from the nodes: 1,530 dials beside a slow dial, for 467 moves. Reading `client/link` with that in mind gave two causes, and a trace of each long wait confirmed what was left.

| Cause | What it could add |
|---|---|
| **Each dial that did not connect made the next wait four times as long.** That was for a full network. With a third of the servers dead, one client in 55 draws three dead ones in a row, and one in 500 draws four. | 0.25 + 1 + 4 + 8 s, and up to 8 s for each after trouble |
| **A dead machine got the patience that a busy host had earned.** False alarms, `busy`, `#late` and one slow pong each lengthen the wait for a ping and for its pong. | Up to 17 s before the ping, and 30 s after it |

An earlier guess had been close. It was dropped because 2,000 simulated clients all dialled a living node within 15 s, which was itself the bug. A killed zone has neither cause, since its ports refuse at once.

## Options

| Design | Finding |
|---|---|
| Cap the patience while a live edit waits | Not built. Clients would then leave every server that is seconds late, which is how the host [collapsed](one-budget.md). |
| Read the kernel's count of unacknowledged bytes | Not built. It costs no packet, but differs on each system, and `TCP_USER_TIMEOUT` would close a phone's connection in every tunnel. |
| Tell clients the zones | Not built. A first dial comes before any server has spoken. |
| **Knock: open a TCP connection to the silent server, and close it unused** | Chosen. A busy machine's kernel still accepts, so the old patience stands for it. A machine that does not is suspect at once. It costs six small packets and no handshake. |
| **Sweep: try up to half of the servers 0.1 s apart, while none connects** | Chosen. The first to connect ends the others, so there is still one handshake. After half, the network is taken to be full, as before. |

A knock needs an unanswered ping, so a live edit is now followed by a ping within 0.4 s, or within as long again as it has waited. That is about one more ping for each late verdict.
Our first knock allowed for the handshake's round trip. The trace showed 693 ms there on a starved server, where TCP's own had been 40, so it now goes by the latter.

A relay had the same fault in small. False alarms double its patience with a node up to 2.4 s. We first left any node that was silent on all its links for 0.9 s. But one starved thread serves all those links, and the first run below with relays
left a node 366 times in 14 s in which all were alive. So a relay now knocks too, after 0.8 s of that silence.

## Measured

Each row is one run. The knock and the sweep were not timed apart. In the unit tests a troubled client needs over 10 s to leave a server that answers its knocks, and under 1.8 s to leave a lost zone of 3, 12 or 30.

| Workload, with a zone cut off | Cores | Slowest live edit, s |
|---|---|---|
| A tenth of `lost-zone`, before | 4, crowded | 18.4 and 19.1 |
| The same, before, with the storm over by then | 4 | 4.0 and 10.1 |
| The same with 2.5 times that storm, after | 4, overloaded: edits took 3.4 s before the fault | 7.8 and 5.5 |
| **All of `lost-zone`, after** | 32, with one for each node | **0.81 and 0.81** |
| A tenth of it with the zone killed, after | 4, crowded | 1.7 and 1.7 |
| A small one on nine nodes behind two relays, after | 4, crowded | 1.7 and 0.9 |
| The same with the zone killed | 4, crowded | 2.7 and 1.6 |
| **`lost-zones`: half of the network on nine nodes behind relays,** with only the clients' changes | 32, with one for each node | **82 and 78** |

The two figures are for the hot group and the others. In the three runs that end in 1.7, 0.9 and 1.6, the hot group's slowest edit came in the storm's first second, before the fault. `lost-zones` [collapsed for other reasons](bugs/live-edits-leave-their-replicas.md), which have since been mended. `lost-zone` was not run again at full size without the change. With it, one everyday post took 2.6 s to be seen, and two of twenty newcomers got no view in their 5 s, one of them before the fault.

There the slowest edit came after the zone had returned. Its nodes caught up on a million texts in the storm, and the hot group's p99 rose from 140 ms to between 190 and 390. It reached 570 in seconds in which the machine's host took a third of the time.
Meanwhile the other nodes told 90 clients a second to move to those nodes, for having no crowd. A node that lags now invites none.

## What is left

- A frozen process on a living machine answers knocks, and so does a proxy in front of a dead one. Both get the old patience.
- A client that has been [asked for quiet](full-network.md) does not knock, and stays for 8 to 16 s. Nodes that were only starved of cores asked for that in two of our small runs.
