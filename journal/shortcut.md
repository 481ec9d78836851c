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

A reader now checks the signatures of frames that arrive together as one batch. That was not timed by itself.

## The pace

Backlog gave way when the mean of readers' lateness passed 1% of 75 ms, so jitter in a few held it at a third of its pace. It now gives way to the two things that backlog can cause: the median reader being late, and some being over 75 ms late.
