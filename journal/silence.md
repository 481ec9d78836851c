# Only silence ends a transfer

## The problem

Calls, a relay's link, peers' messages, request bodies and the operator's client each gave a whole message a fixed time. On a line too thin
for that, the message was dropped and asked for again, for ever. Four stories on real processes showed it. None of them ended in its allowed
time before, and these are single runs of a development build on a busy machine:

| Story | The line needs | Now |
|---|---|---|
| Save 400 kB over a downlink of 128 kbit/s | 25 s | 25 s, in one try |
| Save 600 kB that may not be cached, from an owner with an uplink of 128 kbit/s | 38 s | 42 s and 46 s, in one try |
| Read 50 posts of 20 kB through a relay whose line carries 2 Mbit/s | 4 s | 4 s |
| Follow with a backup of 516 kB at 128 kbit/s | 32 s | Whole within the 97 s allowed |

## What counts as silence

None of the losers was built.

| Rule | Verdict |
|---|---|
| Longer deadlines | A frozen server is then noticed late, and some line is always thinner. |
| Any byte starts the wait again | A drip holds a buffer for ever. A relay's probe would never fail while other groups' frames come, so it would stay with a node that has no majority. |
| A wait fails when a later ping is answered first | Pongs pass replies that wait for room on the server, so it would fail calls that are only queued. |
| Bytes earn time only in the middle of a message | Chosen. |

Bytes earn the lesser of what they take at 500 bytes a second, and four times the wait for them. On a fast line a message is unfinished for
almost no time, so every wait stays as it was. On a full line the wait has no end while bytes come. A line can save up a minute, which covers
TCP's stalls, and a wait still ends one patience after the last byte. The bytes are counted below TLS, which hands on nothing until a record of
16 KiB is whole.

Three places cannot see the bytes themselves.

- **A sender** sees only its own socket, which takes megabytes. So a server that has been reading for a second without writing sends a WebSocket pong unasked.
- **A relay's client** hears only pongs while the reply travels to the relay. It waits for as long as it hears them, and the relay applies the rule.
- **The command line** cannot tell a long download from a frozen personal server, so it asks for the status every 30 s.

The operator's client uses its HTTP library's limit on each read. It has no least rate, since it talks to the operator's own node.

## What we got wrong

- **An uncached file failed for another reason than we thought.** Each call for parts first needs the post's record, which is not cached either,
  and the owner's answer stood behind the part. Those calls came back empty after 1.5 s, and we counted them as "the owner is offline". Only an
  answer that comes at once means that.
- **We took the links between nodes to be sound,** as they already timed each read. But consensus heard only whole packets, so a leader in the
  middle of a long one was dead after a second, and a snapshot's chunk was asked for again.
- **With that mended, an empty node still was not ready after 90 s.** It had its 2,016 items, and the line stayed full. The heartbeats that had queued
  behind the long append were answered at once, while the append's own answer waited for the disk, and a leader that is probing sends the append
  again for each such answer. Those answers now wait for the disk too. In one later run, an append of 486 kB was sent twice.

## What is left

A node that answers a call by asking another node, over a line so thin that this takes over 15 s, is taken for silent by its client.
`hearth cluster backup` starts again after a break; the backup that follows the cluster does not.
