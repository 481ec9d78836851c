# A relay's clients as guests on shared links

## The problem

Each client that wrote or held bodies, which is every personal server, had a connection of its own from its relay to the relay's first node. So a relay took no socket and no handshake off the nodes,
and could serve no more writers than it had ports. When that node died, all its clients were told to connect again, and each cost two handshakes. Three more faults had the same cause:
the node sent the relay's clients to other nodes, their backlog filled the socket ahead of a retraction, and all of a relay's writes went to one node.

## Why a storm held live edits for 12 s

We looked at this first, and guessed wrongly that live edits waited behind their own servers' backlog. These are single runs of `whole-network-one-machine` before any change, cut to 1,000 personal servers
and 2,000 hot edits a second on 11 cores, with one core for each node and relay. Later runs also had the earlier ones' history.

| Storm | Personal servers follow their groups | Hot verdict p99 in the storm, ms | The tool's own lag, p99 | Sent by all servers at the peak |
|---|---|---|---|---|
| 70 servers | yes | 334 | 24 | 2.0 Gbit/s |
| 200 servers | yes | 1,278 | 47 | 2.5 Gbit/s |
| 200 servers | no | 99 | 2 | |

So admission was not the cause. Each backlog entry goes to every connected server of its group, though nobody looks. The relays and the tool's workers, which were two-thirds and three-quarters busy over the run, fell behind,
and a verdict shares its socket and its worker with those frames. The cut-down runs reached 1.3 s, not 12, so that the full file has the same cause is an inference. The cure is for cost to follow attention.

## The designs

| Option | Why it was kept or left |
|---|---|
| The relay as one sender, with its own credit and fair queue | Left. It would be a second admission, and one flooding client could use up the relay's share. |
| **A guest for each client, with the parts that a connection has** | Kept. The node's admission did not change at all. A new message, `#paid`, passed through with no change to the relay. |
| One link, with a queue by class and a window | Left. The window allows 0.4 s of queue, and one part of a file would stand before every client's live edits. |
| **Two links, live and bulk** | Kept. TCP does the passing. |
| A header that says whose the next messages are | Left. A node's parts take turns, so nothing can rely on two messages being neighbours. |
| **An envelope** | Kept. A message of 1 MiB no longer fits in one, and would end the link for everyone, so it is cut in two. |

Only the kept ones were built.

A live edit of a client that has backlog takes the bulk link. The node lets a sender who is writing go first in its lobby, and could not know that two guests are one client.

**Moving.** The relay keeps each run until it is answered, and sends a lost link's runs again in order, which is what the client would do. The one thing that a client does besides is to show
what it has seen, so that a host which was put back from images halts. So a guest moves only to a link that was open when its own was lost. It is then where it would be had it used that node all along.
With no such link, the client is sent away as before.

**Pongs.** A client sends as fast as its pongs come. The relay used to give them, so the client emptied its outbox into the relay's socket. Now the node gives a pong that follows backlog,
and the relay says at once that the runs only wait, so the client does not take the delay for silence.

**Passes.** Nodes took a relay's word for passes. They now check all but the age, which only the relay can know.

## What it gains

2,000 connected personal servers in 600 small groups write 1,500 edits a second through two relays of one core, with TLS and a 40 ms round trip. Three nodes have two cores each. One is killed at 11 s of 16.
Each cell has two runs, made in turn on a busy machine, which was far busier in the second. Nothing else differs between the builds.

| | A connection for each | Guests | Guests, not sent to the leader |
|---|---|---|---|
| Verdict p99 from 10 s, ms | 1,690, 1,944 | 81, 293 | 74, 221 |
| The slowest verdict | 2,128, 2,576 | 140, 324 | 139, 251 |
| Clients that connected again | 1,262, 1,035 | 0, 0 | 0, 0 |
| Handshakes at nodes and relays | 2,809, 2,243 | 43, 62 | 61, 56 |
| Verdict p50 before the fault | 52, 86 | 51, 78 | 56, 96 |
| The nodes' CPU, s | 38, 35 | 40, 42 | 46, 39 |
| The nodes' peak memory, MiB in all | 546, 514 | 478, 424 | 468, 423 |

We expected the nodes' CPU to fall, and it did not. We did not profile it; they now check passes, and a write to a shared link seldom has company at this rate. Going straight to the leader gains 5 and 18 ms at the median,
and its gain in CPU is within the noise.

Under the hot group's frames (the 1,000 servers above, at 600 edits a second) the storm's p99 was 607 ms before, and 990 and 403 after. That is the shortage described above, and guests do nothing for it.

## Backlog that waits at the relay

With guests alone, every returning server still left its first 64 edits in a node's lobby. Now only 256 of a relay's clients may have backlog at a node that has yet to serve them. We nearly left this out, as a second
line before the node's own. It has three rules that the lobby taught: a group has at most 64 of the places, a sender whose runs wait for a crowd's pace gives up its place, and a member who writes goes at once.
A place lasts 10 s at most, since a client that reads nothing would keep it.

The same 2,000 servers write 320 live edits a second, and 1,209 of them return within 2 s with 198,000 edits. It is one build with a switch, run off, on, off, on.

| | Off | On |
|---|---|---|
| Live verdict p99, ms | 397, 185 | 112, 87 |
| The slowest drain, s | 8.5, 8.3 | 9.4, 8.6 |
| The nodes' CPU, s | 44, 47 | 50, 48 |
| The nodes' peak memory, MiB in all | 965, 1,099 | 1,093, 1,088 |

We built it to save the nodes' memory, and at this size it saves none. Live edits gained, and we did not trace why. The drain may be a little longer. The numbers 256 and 64 were not tuned, and a storm of 8,000 was not run through relays.

In its first version a ping that came in the same read as a backlog was answered by the relay, before the runs had left the line. One run of a test in twenty showed that.

## Found on the way

- A client that gets frames never pings, and the node reminds a waiting sender only when it hears something. The old way upstream had pings of its own, which hid that. The first version of guests had none, so such a client would have sent its backlog again after a minute.
- A guest that a node has refused must stay until the relay has heard. Otherwise its next message makes a new guest, whose runs pass the earlier ones.
- On a starved machine, the test of a relay on a thin line failed once: clients were sent away while a long reply came on another link. We take it that the guests' links were starved for their 3 s. They now last up to 21 s while the upstream is heard on any link. The failure was not reproduced, so the cure is not proved.
- Readers left a relay because it passed on a node's list of nodes. It no longer does, so a client that knows one relay has nowhere to go while that is down. The better cure is for a client to return to the addresses that it was given.
- A follower on a slow line confirmed every probe, only late, so no relay left it. It now says `#slow`, by the rule by which a leader gives way.

## Attachments

Ten readers of one file cost the nodes ten copies, and now 1.1. A cache that judged by itself would need the group's state. Instead the relay asks a node for the post's record each time, in the reader's name, and
gives its own copy of the file only if that comes. That adds one round trip to the node for each call.
