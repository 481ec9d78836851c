# The load tool's crowd

On the worst day the tool's readers took 8.5 of its 13 cores in calm, and the 200 that are timed queued behind 4,800 that only checked order. The aim was a tool that adds
a few milliseconds and keeps up in the storm, even with frames of 2 to 8 ms. **It now checks more for less, and is nearly out of the way in calm. In the storm, and with
short frames, the aim is missed.**

## What was built

- Unsampled live readers, the crowd, have workers of their own. One task reads all their sockets every 10 ms, through one buffer.
- A frame is verified once in each worker, and every other reader compares its bytes with that copy. Before, those readers would not have noticed a wrong byte.
- Each still has a real client, which is given consecutive frames as one. A frame that lacks a body, or withdraws one that is lacking, reaches it whole.
- Timed readers' delays run on another thread, so that such a reader waits for its worker once and not twice. This was not timed by itself.

## The tool's own gain

The servers are 981eb36's in every run, so none of this is the product's gain. `worst-day.toml` ran with seeds 101, 102 and 103, old and new tool in turn, on 32 cores of an
AMD EPYC without AVX-512. `experiments/load-tool/digest.py` prints these figures from a report. The host took most time from the first run of the old tool, which is its worst.

| ms | Old tool | New tool |
|---|---|---|
| Visible in calm, the median second's p50 | 137, 123, 112 | 105, 106, 107 |
| Visible in calm, p99 | 1,628, 235, 184 | 162, 175, 170 |
| Visible in the storm's first 20 s, p99 | 2,548, 2,226, 2,916 | 2,603, 2,497, 4,841 |
| Visible after the kill, p99 | 9,617, 403, 493 | 571, 680, 513 |
| The drain, s | 139, 140, 136 | 132, 143, 131 |
| Timed readers' workers behind, p50 | 5.0, 5.0, 4.3 | 1.1, 1.6, 1.4 |
| The same, p99 of the whole run | 111, 189, 225 | 100, 92, 278 |
| A round of the crowd, p50 / p99 | | 8 / 34, 9 / 49, 8 / 50 |
| Writers behind schedule, p99 | 10, 11, 12 | 13, 14, 16 |
| Readers' cores in calm | 8.4, 8.5, 8.5 | 6.6, 7.1, 6.9 |

So the gain is in calm: 5 to 32 ms at the median, and 14 and 60 ms at p99 in the two quieter pairs. In the storm and after it there is none, and those figures may be a little worse.
There the relays are full, and so are the tool's cores: writers take 5, the crowd 4.5 and the timed readers 3.3.

## Short frames

The servers were patched to send frames of 8 or 2 ms from threads that walk their readers. Each run was stopped after 58 s.

| Frames | Relays' cores, of 6 | Visible p50 in calm | A round of the crowd, p50 / p99 | Timed readers behind, p50 / p99 |
|---|---|---|---|---|
| 8 ms, before reads were bounded | 5.9 | 120 | 11 / 268 | 2 / 191 |
| 8 ms, on a host that took 83 core-seconds | 5.8 | 1,514 | 16 / 503 | 4 / 783 |
| 2 ms | 5.8 | 1,444 | 21 / 3,197 | 163 / 3,246 |

At 8 ms the crowd kept up in calm in one run of two, and in the storm in neither. At 2 ms the timed readers alone want 8.2 cores, since each checks 500 signatures a second.
The crowd's cost hardly depends on the frames: 3.7 cores at 50 ms, and 4.7 at 8 ms. Its profile is flat, with decryption first, at 18%.

## What failed

- **Letting the crowd give way,** with `SCHED_IDLE`. With 2 ms frames it gave a visible median of 55 ms, the best ever seen. But the crowd was starving, and the relays sent 9 Gbit/s
  in place of 22, and 3 in the storm. A slow tool can flatter the servers, which is why the report now names the seconds in which it lagged.
- **Copying a frame that lacks a body for each reader.** I took such frames for rare. But a reader that lags is sent frames whose posts have since been retracted, so nearly all of them lack one.
  One worker grew to 3.7 GiB, and its rounds to 12 s. Sharing the copy brought that to 117 MiB and 0.5 s.
- **Reading each socket until it is empty.** A round that was late found more in each socket, and grew to 55 s, in which no client probed. Each socket is now read once a round.
- **One table of authors for all the readers of a relay** was turned down on paper. Frames for a reader that is catching up use the same slots for other authors. Each line has its own, at four bytes a slot.

A test that gave a private group 205 more readers then failed 19 times in 20, with an infinite `visible_ms`. The fault was old, and the tool's: a reader who was banned while waiting for a body
was owed it for ever. That wait now ends when the reader is shut out.

## What is left

A sampled reader spends about 4 µs on an entry here, nearly all in the product's client. So the next gains are the product's: one signature for each read, if headers are chained, and a cheaper view.
The tool could also time fewer than 200 readers, or compute when each would have been done on a core of its own. Both change what is measured, so neither was done.
Live writers still share their workers with a storm's servers.
