# One command for a run on several machines

## The problem

The trials on [separate machines](separate-machines.md) were set up by hand. Their faults were drawn beforehand and struck fixed nodes, so the draw never replaced the hot group's
leader. The tool knew nothing of them: it missed nodes that exited, could not judge outages, and had no figure for memory.

## Options

| Design | Finding |
|---|---|
| The operator's machine runs a command through the prefix for each fault | Not built. Each fault waits for a new session, a crawl needs four a second, and it cannot work where a machine runs only one command at a time. |
| An agent on each machine that listens for commands | Not built. It is a remote shell by another name. |
| Each machine times the faults alone, and asks its own node whether it leads | Not built. It needs agreeing clocks, two nodes can both believe that they lead, and nobody can tell which relay has the most readers. |
| **One plan, one command on each machine, and stewards that call the coordinator** | Chosen. |

A steward holds the workload. All that it can be told is to begin or end one of that workload's faults, or to count its process's sockets or bytes on disk. The code that chooses whom
to strike, and the code that strikes, are the same as on one machine. `fleet run` is only `plan`, then `play` through each prefix, then `gather`, so an operator with other tools loses nothing.

Faults of the network match the run's ports and not the whole device. Otherwise a vanished machine could not be told to return, and its operator would be shut out too.

## What was tried

Five network namespaces on a bridge held three nodes, a relay and a load machine. `small/silence.toml`, `small/throttle.toml` and `small/relays.toml` each passed once. Every fault began and
ended within 10 ms of its time by the coordinator's clock, and the node that we looked at had no filter or device left afterwards. The tests run two copies on loopback addresses.

It has not been run on separate machines, or through `ssh`. The servers' figures for each second are not gathered from other machines.

## Pooled figures and lost machines

Percentiles cannot be averaged, so each copy hands the first its histograms for each second, once all have finished checking. Sending them to every copy, as with the other results, would grow with the square of the copies.

A machine that was killed already closed its sockets. One that went silent left the others waiting for good, so the run's sockets now have TCP's keep-alive. A test kills a load machine; none silences one.

## Ten copies on a thousand machines

Such a run can be afforded once, so we read the tool for what would waste it. Nobody had run more than two copies.

| What we found | What it does now |
|---|---|
| If the first copy lost any worker, it checked what it had and ended. That ended the stewards, and so the servers, under the other nine. The documents said that only its first machine mattered. | A copy that stops, or cannot load, stays until all have ended. The first goes on making the faults. |
| A coordinator waited for its last worker for good. | It goes on with two thirds of them. |
| Workers were greeted in turn, with 50 round trips each, and one silent caller cost 10 s. | Each is greeted on its own thread. |
| Every load machine asked every node whether it was ready, 20 times a second until it was. | Only the ten coordinators do. |
| Moving in had 600 s. | It has two minutes from its last progress. |
| Only the first copy's texts were looked for. | All hand theirs to the first, which has the nodes' lists. |
| One lost node left no promise checked, and all copies asked node 1 where their groups were. | Logs are read from the replicas that are ready, and each copy asks another node. |
| A report had 13.6 MB of rows for single processes and seconds, most of them for workers. | Workers share a row, and so do relays if there are many. |
| Nothing was printed for eight minutes. | A line comes every ten seconds. |

We kept the first coordinator as the chair, and did not build a process apart from all copies. It would remove one case, a first copy that cannot found its groups, and would still be one machine whose loss ends the run.
Each copy is planned and checked on its own machine, so the chair's work grows only with the servers, and with the texts at the end.

### Faults from outside

A real power cut takes the steward with it, and a real partition cuts its call. The hard part is that whoever makes them must know time 0, which follows a loading of unknown length.

| Design | Finding |
|---|---|
| The plan names time 0 | Not built. A guess that is safe leaves a thousand machines idle for minutes. |
| Time 0 is announced a minute ahead | Not built. It costs that minute, and the operator must still do arithmetic against a clock. |
| **The run holds until a signal, which the operator's own schedule sends first** | Chosen. The schedule's times then count from time 0, however late it is started. |

The tool cannot know that such a fault was made, and a run without it would pass more easily. So it looks for each in the stewards' silences, and is incomplete if one is missing.
It takes no outage from them, since it cannot be sure when they held.

### Where the tool's own delay came from

In the run of `a733125f` on 23 machines, live edits left the tool 0.5 ms late at the median, 189 ms at p99 and 1.0 s at worst. Timed readers were 32 ms late at p99.
Visible p99 was 2.6 to 5.5 s, so the tool was under a tenth of it, but more than the whole limit of 125 ms. No worker was full: their clients' threads ran for 0.1 to 0.7 of each second.
The coordinator shared its machine with eight workers, and its threads waited 205 s for a core to run for 60. So it may now have a machine with no workers. The report also tells late orders from late workers, and names the machines that lagged most.
A profile of workers in a storm, with a tenth of the network on four cores, was flat: 0.43 of their time went to checking and applying frames as real clients do, and 0.04 to the added round trip.

**A machine of its own did not help.** In the next run, of `419670cc`, edits were 7 ms late at the median and 167 at p99, and even a load machine that lost 2% of its time was 140 ms behind.
The new counts showed why: 52% of orders reached their workers late, since the planner's machine lost 57 to 84% of its time in the seconds that we looked at. It ran for 0.6 of a core, with two threads for each of 96 workers, and a busy host is slow to wake a virtual core.
So the planner now sends its own orders, and one thread reads all workers every 2 ms. That run collapsed, with delays of minutes, and the tool's worst was 0.6 s.

One delay was hidden. Idle servers queued behind every backlog on their worker, and that wait was in `notice_ms` and `erase_ms` but in no figure of the tool's own. [It is now shorter, and reported](load-tool.md#changes-to-what-is-measured-for-runs-on-many-machines).

### Setting up is no quicker

It took 232 s in that run, and 243 before: 24 s for groups and members, 51 for the history, and 157 for moving in. The nodes were busy throughout, on about 2.8 of their four cores.
The history is real edits, and a wider window would change which posts they aim at. In moving in, a node spent 0.9 of a core on answering calls, mostly for first views and their texts.
Each worker fetches every group's first view for itself, and so do all of its servers that begin together. Fewer now begin together where there are many workers; we have not measured that by itself.
The larger step is to fetch no texts for views whose texts the tool drops anyway, or for a relay to give one first view to many. We tried neither.

### The rehearsals

Each had its load divided until four cores could nearly bear it, so its times mean nothing.

| Plan | Machines | Result |
|---|---|---|
| `three-networks`, with the tool's own faults, again with the zone cut off from outside, and again with the host steering clients | 9 nodes, 9 relays, 12 load machines | Every promise held in all three copies, and every text was found. The outside cut was seen from 19.96 to 26.33 s, for 20 to 26. |
| `ten-networks`, with the power cuts from outside, one load machine never started, and one killed | 12 nodes, 20 relays, 270 load machines, in about 2,900 threads | Nine copies ran to their end and held every promise. The tenth named its lost machine, and was checked as far as it got. The largest result was 239 kB, compressed. |

In the second, the leader was killed 3.7 s late, probably because slow nodes were asked in turn who led. They are now asked together.
A power cut there only kills the processes, and drops no writes. No rehearsal finished with 30 nodes, or with more than 302 machines.

### Wrong guesses in the rehearsals

Each machine of a rehearsal is a network namespace, and all share four cores. Three tries with 270 to 296 machines never finished loading, and we blamed the 30 nodes. With six it was no better.
A profile showed that 79% of the time was the tool's: a worker that adds a round trip looks at its sockets 500 times a second, which is nothing on a machine of its own. Large rehearsals add no round trip.

We also reported a broken promise that was none. Two tests left edits without verdicts, because we had rebuilt the tool and not the server beside it, across a change of the protocol.
