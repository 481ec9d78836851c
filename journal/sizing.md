# Sizing a host

## The problem

An operator needs to know how many machines a community takes. Every large run mixed connections, edits, readers and backlog, so none said what each costs.

| Method | Finding |
|---|---|
| Fit costs to the seconds of `whole-network` | Not built. Its connections and live edits are nearly constant, so a fit cannot tell them apart, and an overloaded host's costs are not those of a healthy one. |
| Split a profile by function | Not built. Sockets and wake-ups are much of the time, and belong to no one kind of load. |
| **Add one kind of load at a time, and take differences** | Chosen: `workloads/sizing.toml` and `bench/sizing.py`. |

## What has been measured

Only a tenth of that workload, once, at `419670cc`, with all processes sharing four cores of a busy machine. It shows that the method works, and **is no table to size a host by.**

| Cores for | Nodes | Relays |
|---|---|---|
| Each idle process | 0.11 | 0.08 |
| 10,000 idle connections | 0.43 | 0.52 |
| 1,000 edits a second, scattered over many groups | 8.06 | 2.07 |
| 1,000 edits a second, in a busy group | 2.35 | 0.65 |
| 1,000 readers of a busy group | 0.00 | 0.84 |
| 10,000 edits of backlog a second | 1.30 | 0.61 |

These were measured at 50 and 400 live edits a second, where [nothing batches](more-machines.md), so they overstate a larger host's costs: they would give the whole network 15 nodes.
The script scales in proportion, and that is its weakness. Members enter only through the other loads, and through the memory that it prints. It leaves out what a network's tunnels cost.

Next, run the whole workload on 32 quiet cores, and hold what the script then says of the whole network against a run in which that is carried.
