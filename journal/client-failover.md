# When a client leaves its server

## The problem

The slowest edit may wait 550 ms when a leader is killed, and 2 s when it is frozen or cut off. A closed socket is easy. The other two look,
from one connection, just like things that must *not* cause a move: an election that is nearly over, and a storm. An election after a freeze
starts at 1 s of silence, so there is no timeout that is both past every election and leaves room for a second wrong guess.

## Options

**Break before make:** on suspicion, close the socket and dial the next server. **Make before break:** keep the socket, dial beside it, and
move only if another server says hello while the suspicion still stands. Both use the same timers. The first is
`experiments/client/break-before-make.patch`, which also holds the scenarios. Times are virtual, with 1 ms on the wire, and the wait for
progress was 1.1 s at the time:

| Scenario | Make before break | Break before make |
|---|---|---|
| Own server killed | 9 ms | 9 ms |
| Own server frozen | 803 ms | 810 ms |
| Own server answers `no_majority` for good | 1,103 ms | 1,110 ms |
| Own server is fine; the leader froze and the election takes 1.2 s | 1,213 ms, no move | 1,810 ms, by way of the frozen leader |
| Every server takes 3 s to say anything | no move | one move, and an edit sent twice |

We chose make before break. It costs a list of attempts in place of one socket. The simpler design also met 2 s here, but only because its
dialling is hedged after 700 ms too.

## On real processes

`failover.toml` cut down to 400 edits a second and 500 writers, nothing pinned, on a 32-core Intel Xeon VM at a load average of 90 to 140.
The slowest edit, in ms, for seeds 1 to 3:

| Wait for progress; after a move that met `no_majority` | Killed | Frozen | Cut off |
|---|---|---|---|
| 1.1 s; 0.5 s | 133, 443, 227 | 1,138, 1,221, 1,229 | 1,126, 1,725, 1,749 |
| 1.25 s; 0.25 s | 269, 123, 292 | 1,213, 1,221, 1,174 | 1,126, 1,152, 1,736 |

The frozen column shows that an election takes up to 1.23 s, so at 1.1 s the clients of healthy nodes moved just before it ended, some of them
to the node that was cut off. That fits the 1.7 s in the first row, and is why we kept the second. It does not explain the one 1.7 s that is
left, and three noisy runs do not prove a gain.

## Wrong guesses

- We first pinged after 300 ms whenever anything was unanswered. In a storm 8,000 connections wait for seconds with only backlog out, which
  works out at up to 27,000 pings a second for servers that have no CPU to spare. Backlog alone now waits 3 s. We found this by reading the
  server's queue limits, and did not measure the pings' cost.
- After one move, the next came after a shorter wait whatever the reason. That is right when the new server says `no_majority`, and is
  flapping when it is merely slow. Only the explicit answer shortens the wait now.

## Spending a small credit

In a storm a connection's credit is 64 edits. At first the outbox sent again as soon as half was free. Now it waits for all of a small credit,
and tops up a message only with runs that fit whole. For 900 edits of 30 members that is 18 messages in place of 25, with 30 signatures
either way. Sealing late is what matters most: a queued edit costs the client 11.0 µs in runs of 1, 2.0 in runs of 16 and 1.4 in runs of 256
(`examples/costs.rs`, CPU time on a shared Intel Xeon VM).

## Idle holders

A client finds out that its server is lost by being owed something. A holder of uncached bodies is owed nothing: it is the server that will want
something of it. `overload/holders.toml` cuts a node off for 16 s, and then freezes one. Its holders stayed, and 60 readers waited over 5 s for a
body; an old page took 14 s at p99. A personal server that follows its groups would have moved at its next probe, up to 4.3 s later.

| Option | |
|---|---|
| A cut-off node closes its holders' connections | Costs nothing until then, but cannot help on a frozen node, and with no majority anywhere it would drive holders round and round. Not built. |
| Every idle client pings often | 120,000 servers would ping for the few whose bodies are in no cache. Not built. |
| **Only those few ping, every 1.5 s, and a node with no leader says so** | No wait of 5 s, and 3.0 s for a page at p99, in one run of the same seed. Chosen. |

**That was not enough.** On a fresh seed two readers still waited over 5 s, just after the freeze. By reading, each fetch waited 2 s for the frozen node until its links closed,
and the reader then paused for 2 s more. A fetch now stops waiting for a node that has missed a keep-alive. That seed and one more then passed; no test in CI covers it.

## When a server is slow

Clients' retries [kept an overload going](one-budget.md). Beside the [retry budget](../docs/protocol/timing.md#leaving-a-server), these rules keep lateness from making work.

- After `busy`, the next run of retractions or moderation is a short one, which even a flooded node takes.
- After `no_majority`, a live edit is tried again at once for about a second, and then ever more rarely, down to every 3 seconds. A backlog
  is tried with one edit, down to every 8.
- An edit that waits for another is tried again ever more rarely, down to every 2 seconds. For a backlog that has waited for minutes, that is every 15.
- A round trip of over 0.2 s is taken for a queue. Eight times the excess is added to every pause and patience, and `no_majority` is then tested with one live edit.
- A dial beside a server that may yet answer is given up, before its handshake, unless it connects within two round trips and 0.15 s. That allowance grows with the wait.
- Pings become rarer for as long as they bring only pongs, and so do probes that bring no head.
- A member's live edits to one group are held back once the oldest has waited a second. They leave together when it is answered.
- A live edit becomes backlog only after 15 seconds without any server, or 3 seconds in a chain of over 16.
- Two views are asked for at once, and one more after each that comes within 0.4 s. A view that a caller waits for skips that line.
- A body that a frame lacks is asked for only once the view has caught up, since a later entry has usually withdrawn or replaced it.

## A stall that every server shares

When the whole network overloaded its host, 2,000 to 4,700 clients a second left one stalled relay for another, until the run ended. Moves doubled a client's patience, but were forgiven once the next server had done anything at all.
From the third such move in a row, each now spends from the retry budget, which only timely answers refill. Spending from the first made a reader too slow to leave a server that withheld its frames, and a test said so.
The rule has a unit test, and was not run at that size.
