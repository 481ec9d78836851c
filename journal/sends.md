# The fixed cost of a send

Short frames mean many small sends, so what counts is the cost of waking one connection and writing to it once. The floor through rustls is 6.2 µs and 0.21 a KiB on a quiet machine.
**A relay's own share of a short send fell by 38%, and the whole send by 22%.** A node's live edit gained little.

## How it was measured

One relay on three cores served 1,500 readers of a private group over TLS, with 300 edits a second, which made sends of 3 to 6 KB. Each figure is the relay's CPU time over 8 seconds,
divided by its writes, so it includes probes and the relay's other work. Builds were optimised, without link-time optimisation, and took turns.

The machine had one to three runnable threads for each core, and the kernel's part of a send was three to four times its floor. None of these changes touches that part, so it serves as a yardstick.
No delay was measured. Runs in which starved readers made the sends several times longer are left out.

| µs for each send, in three alternate pairs | In the relay | In the kernel |
|---|---|---|
| Before | 22.7, 21.1, 23.3 | 20.5, 19.8, 22.1 |
| After | 14.0, 14.3, 13.2 | 20.4, 19.5, 18.9 |

A bare loop over 500 TLS WebSockets (`experiments/sends/tls_reads.rs`) took 18 µs in all for a send of 6 KB in that hour. So a send went from about 2.4 times that to 1.9.

## Each change

| Two runs each, µs; each row includes those above | In the relay | In the kernel | |
|---|---|---|---|
| Before | 21.7, 22.2 | 21.2, 19.3 | The second had 600 edits a second |
| A waker for each part | 21.1, 19.9 | 19.8, 19.0 | Taken out again |
| The group that spoke last is asked directly; empty sets of calls and probes are not polled | 16.6, 16.9 | 19.0, 17.2 | Kept |
| A follower tells its probes only of access that was in doubt, clones no feed, and boxes its rare steps | 15.1, 14.7 | 20.0, 17.2 | Kept |
| A write that is not blocked leaves the account alone; the follower lies in its stream | 13.3, 12.9 | 19.2, 17.4 | Kept |

`SelectAll` allocated a new node for each message, and went through three shared queues to reach one stream. The follower sent its number down a `watch` channel after each frame, which wakes
eight lists of waiters; a probe needs a newer number only once someone may have been shut out.

Several frames for one reader already shared one TLS write and one system call, up to rustls's 64 KiB, and still do.

## What failed

**A waker for each part** was my first guess, and I expected it to gain most. A turn asked only the parts, the timer or the socket that had woken it (`experiments/sends/wakers.patch`).
With all the other changes in place, the relay took 14.4, 17.8 and 14.2 µs with it, and 12.5, 14.6 and 13.2 without. On nodes with 5,000 writers, the program's share on the socket threads was 20 and 16% with it,
and 19 and 20% without. Probably the processor overlaps the cache misses of idle parts, while each added waker is a locked write to cold memory, which it cannot overlap.

**AES-128** gained nothing on this processor, which has vector AES. A send of 25 KB took 24.4 µs with it and 23.3 without (medians of five), so the order of ciphers is still the library's.

## Nodes

Three nodes took 2,000 live edits a second from 5,000 writers. An edit cost 1,400 and 1,425 µs before, and 1,352 and 1,330 after: about 5%, which is within the noise. Both are over twice what a quiet machine gives.
The socket threads have about 30% of it, in a flat profile. Those threads also run the feeds' pumps, and writers who follow nothing have little to gain from the changes above.

## What is left

A relay's profile is now flat too: some twenty cache misses of about 1% each, of which most are in tokio, rustls and the cipher's key. Fewer would need one thread that walks an array of readers and
encrypts for each, with no task for each connection, or huge pages.

## `sendfile`

It saved a relay without TLS 6 to 28% on frames of 32 KiB or more ([feeds](feeds.md)). It served no TLS link, frames are now mostly shorter than that, and it needed a second way of writing
WebSocket messages. It is gone. Its loss was not measured again.

## Kernel settings

The package sets `somaxconn`, `tcp_wmem` and `tcp_slow_start_after_idle` ([Installing](../docs/install.md#kernel-settings)). In earlier trials of single connections, the default `tcp_wmem` held a link to 35 MB/s over a round trip of 80 ms, and with CUBIC a 1 MB view after a pause took 1.4 s over 200 ms, and not 0.2 s.
The default `somaxconn` cuts the queue of new connections to a quarter. None was measured in this work,
since loopback has no round trip for them to act on. 16 MiB is a choice by arithmetic: 140 MB/s at 80 ms, by proportion. Clients' sockets cannot fill it with unsent bytes, since the listener holds those to 128 KiB.
