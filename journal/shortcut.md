# From saved to visible: a shortcut for sends, and a pace that ignores jitter

## The problem

On the worst day a post was visible 23 ms after it was saved at p99 in calm, and about 100 ms after in the storm. The hot group drained at 3,000 entries a second, where 60 s needs 4,700.
Most of the storm's part was [the load tool's](tool-delays.md). This page has the product's part.

## A send

A send took 14 to 15 µs, of which 64 to 68% was in the kernel, and all of it in cache misses. Bytes add only 0.2 µs a KB, so the fixed cost decides how long a round is.

**How it was measured.** One relay sent to 833 readers on one core at 4,000 entries a second ([the workload](experiments/shortcut/sixth.toml)), or to 1,200 on two cores at 1,000. The walkers changed their way every 250 or 500 ms,
and counted their processor time and writes for each, so all ways met the same machine. It was a busy EPYC (Zen 5), and the build had no link-time optimisation.

| µs for a send | 1.5 KB, two runs | 8 KB, two runs |
|---|---|---|
| Before, in a run of its own, with the rest of the walker's loop | 13.7 | 14.3 |
| One look at the feed for a party, and then through the WebSocket and rustls | 13.3, 13.3 | 14.6, 14.1 |
| **The same, by the shortcut** | 11.4, 11.5 | 12.5, 11.9 |
| Sealed for the whole party first, and then sent one by one | 11.4 | 13.2 |
| The same with one call to io_uring | 10.9 | 12.6 |

**The shortcut** gains 14 to 16%. After a send has left whole, the walker borrows the session's key, and writes records straight to the socket until the connection's own task next touches it. rustls keeps the handshake, reading, alerts and changes of key,
and the cipher is still its own. Only the count of records is ours. A party's messages are framed once.

**One look for each party** gained nothing that we could measure on one or two cores. The profile had 7% in shared locks and counts, and most of that moved to other cache misses. It stays because parties need it to share their framed bytes.

**io_uring** gained 5% on short sends and lost 5% on long ones, since 32 sealed sends no longer fit the first cache. It also holds 32 sockets' locks at once, so it was left out ([the patch](experiments/shortcut/io-uring.patch)). Registered descriptors were not tried.
The bare sender's gain of a tenth did not carry over.

| Left on paper | Why |
|---|---|
| Taking the whole session from rustls after the handshake | Its buffered connection gives out no later keys, and loses what it has read ahead. We would own alerts and changes of key. |
| Sealing out of place with AWS-LC | It saves a copy of 1%, and has no vector AES on processors without AVX-512. |

## Frames and signatures

A reader now checks the signatures of frames that arrive together as one batch. That was not timed by itself. With it, one run changed the frames' length every 3 s. The calm rows are means of four or five seconds, and the others of about seventeen.

| Frames | Visible above saved in calm: p50, p99 | After the kill: p50, p99 | The timed readers' cores in calm |
|---|---|---|---|
| 11 ms, as before | 13.5, 21 | 20.6, 28 | 4.2 |
| **7 ms** | 12.1, 15 | 15.9, 23 | 4.3 |
| 5 ms | 10.8, 16 | 16.7, 35 | 4.5 |

A busy node works in beats of 8 ms, so shorter frames have nothing to carry.

## The pace

Backlog gave way when the mean of readers' lateness passed 1% of 75 ms, so jitter in a few held it at a third of its pace. It now gives way to the two things that backlog can cause: the median reader being late, and some being over 75 ms late.
I expected that to free the drain, and by itself it did little, since the tool's crowd was then more than jittery.

Lateness must also stand for three reviews of 50 ms. When a frame lacks a body for 30 ms, all 5,000 readers probe at once. A third of such probes were 30 to 50 ms late, probably from queueing at the relay, and each burst cut the pace.

## All of it together

Each row is one run of the worst day on 32 quiet cores, built without link-time optimisation, and includes those above it. **The rows also have that hour's changes to the nodes, and all but the first share a seed.** The second and third had a fifth of the history. Times are p99 in ms.

| | Whose | Visible: calm, storm, after the kill | Saved: storm, after | Drain, s |
|---|---|---|---|---|
| 3cb252dc, with 11% of the nodes' time stolen in calm | | 143, 290, 262 | 185, 165 | 105 |
| New delays; five placements in turn | The tool's | 87, 271, 181 | 133, 140 | 107 |
| Seats for timed readers; the shortcut, batches and the median | Both | 81, 154, 161 | 141, 127 | 98 |
| Punctual probes; frames of 7 ms; the nodes' one beat | Both | 85, 122, 139 | 99, 115 | 102 |
| **Punctual also when starved, and 16 workers for the crowd; standing lateness; a cap of 17.5 million copies a second** | Both | 82, 143, 123 | 115, 95 | 63 |
| Not kept: a cap of 20 million, and [starved workers change their core](experiments/shortcut/changing-cores.patch) | Both | 85, 162, 163 | 114, 126 | 73 |

The cap had been 25 million. With lateness that must stand, 20 million overshot: the crowd's sockets filled, the relays' sends fell from 300,000 a second to under 200,000, and the pace then fell far. That run also lost 2.5% of the nodes' time in the storm, and its two changes were not tried apart.
The lower cap slows a larger audience's drain in proportion, which was not measured, and on this machine it may be the tool's limit and not a relay's.

The drain's gain was not divided between the tool and the product. By the probes' own figures most of it is the tool's. The product's measured part is the send: late in calm the relays made 420,000 to 440,000 sends a second, where they had made 320,000 to 390,000 in the second row.
In the kept row, visible p99 was within 35 ms of saved p99 in all but one of 40 sampled seconds, so most of what is left of the miss is in saving.

## What is left

- In the storm's first ten seconds the tool's 13 cores are full, its crowd falls behind, and the pace falls to its least.
- Two thirds of a send are the kernel's, and on loopback a quarter is the receiver's part.
- A relay's other threads take a fifth of its cores, for probes, small groups and opening each frame twice.
- A crowd on a plain link, or on TLS 1.2, has no shortcut.
