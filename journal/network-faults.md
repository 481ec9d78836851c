# Dead machines and thin networks on one machine

## The problem

A killed process closes its sockets, and everyone learns of it at once. A dead machine says nothing. On separate machines a silent node cost over a second
for as long as it was silent, while our figure for a killed one was 164 ms. We also had no way to leave the nodes less network than they need.
Both faults must work with tens of thousands of connections, and on a kernel that has no netem.

## Options

| Means | Finding |
|---|---|
| A proxy before every client port | Not built. The worst day's readers take 65 Gbit/s, which a proxy would copy for the whole run, with two descriptors a link. A proxy also accepts dials, so they do not hang. |
| Silence and limits in each simulated client's socket | Not built. It misses the links between relays and nodes, and a limit would have to be shared among many worker processes. |
| `SIGSTOP` | The kernel still accepts dials and acknowledges bytes. That is `pause`. |
| A namespace and a veth pair for each process | Works, and is how `fleet` was tried. Every packet of the run would cross a bridge, so its figures could not be set beside those of other runs. |
| **One namespace, and `tc` filters on its loopback device** | Chosen. Nothing is redirected before a fault, and runs without such faults stay where they were. It needs no root. |

Each node already dials from an address of its own. A relay does not, so a preloaded `connect` gives it one, and the server needs no switch.

## Fair shares

The kernel had no `sfq`, `fq_codel` or `drr`. A throttle is therefore a `tbf`, with an `htb` below it whose classes limit nothing and only take turns.
A classic BPF program hashes each packet's addresses and ports to a class. `htb` sends at least a whole packet in each turn, and a loopback packet can
be 64 KiB, so the MTU falls to 1,500 for the time of the fault, and the bucket cuts up longer bursts.

With 1 MB/s each way and eight flooding links each way, every link received 233,960 to 237,688 bytes in 2.01 s. That is 93% of the limit, and headers count against it.

**A wrong guess.** We took queues to be cheap, and began with 8,192 for each way of each process. Setting up a small cluster then took over eight minutes, nearly all in the kernel.

| Queues | Time to make them, once, on a busy machine |
|---|---|
| 256 | 0.02 s |
| 1,024 | 0.08 s |
| 2,048 | 0.24 to 0.88 s |
| 8,192 | Stopped after 3 s |

We blamed a collision in the kernel's table of queues and chose another handle, but 8,192 was still too slow. The cause was not found. There are now 2,048. With a few thousand busy links on a node, many
share a queue with one or two others, so shares are equal only on average.

## What a fair share means for the nodes

A link between nodes is one link among thousands, and gets one share. In a cut-down `squeeze.toml` (a debug build, 4,000 returning servers, 10 Mbit/s for 8 s), node 1 sent
7.8 Mbit/s in the second that we looked at, the three nodes sent each other 0.2 MB in it, and the median live edit waited until the throttle had ended. The schema asks for this, and it is what a fair queue does.
A server that is to work through it has to keep its own clients' links quiet.

## What is not like a real network

- A vanished process keeps running, and returns with its memory. TCP's back-off then delays old links beyond the fault's end.
- A client's added round trip is made in its own socket, so TCP itself sees none.
