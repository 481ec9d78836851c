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
