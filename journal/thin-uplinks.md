# Thin uplinks

## The problem

Behind a proxy that passed 128 kbit/s, a personal server had 400 queued posts of 2,000 bytes, which the link carries in 55 s. After 83 s
release 0.1.0 had saved none of them, and a retraction was still pending after 10 s. The socket had taken a run of 512 KiB at once. The ping
that should have shown that the server was alive stood behind it, so the client took the server for silent, reconnected, and began again.

Attachments failed for a second reason. A node gave an owner 1.5 s, dropped an answer that came later, and asked again. One part takes 1.9 s
at 256 kbit/s, so the uplink was always full of answers that nobody would take.

## How to know what has arrived

| Option | Verdict |
|---|---|
| Count a write that the socket accepts as a sign of life | Not built. A socket accepts as much from a client whose server is frozen, and a retraction still queues. |
| Ask the kernel what is unacknowledged | Not built. A proxy or a TLS terminator acknowledges long before the server reads, and the simulator has no kernel. |
| Count answers to runs | Not built. Backlog waits its turn at the server for seconds, and a `#supply` has no answer. |
| Put a ping after every quarter of a window | Chosen. It is end to end, and every server already answers pings. |

The window is what the link carries in a round trip and 400 ms. The round trip is measured by a ping *before* a burst, so a busy server that
answers everything late is not taken for a thin link. It would otherwise get shorter runs, and more signatures to check, just when it has no time.

## Long messages

A window cannot cut a post of 60,000 bytes. We built the window first alone, and then with `#piece`, which lets urgent messages pass between
the pieces of a long one. The first is still what a client does when its server's `#hello` has no `pieces`. These are virtual times at
128 kbit/s with a round trip of 50 ms, from `crates/hearth-client/tests/client/uplink.rs`. The retraction is written after 9 s.

| Queue | Way | The retraction waits | All is saved after | Moves to another server |
|---|---|---|---|---|
| 400 of 2,000 bytes | Window alone | 356 ms | 64.2 s | 0 |
| | With pieces | 390 ms | 57.0 s | 0 |
| 10 of 60,000 bytes | Window alone | 14,003 ms | 53.6 s | 4 |
| | With pieces | 442 ms | 39.0 s | 0 |

Without pieces each short post also needs a run of its own, which is why the first row is slower. With real processes, the story at the top
now saves the retraction in time and drains in 59 s.

## What we got wrong

- **The window first grew by the delay of a pong alone** (`experiments/client/window-by-delay.patch`). That allows a factor of
  (round trip + 400 ms) / round trip for each round trip, which is 1.2 on a far or busy server. While nothing queues, the gap between two pongs
  now gives the rate. For 4.4 MB at 100 Mbit/s:

  | Round trip | By delay | By the gap |
  |---|---|---|
  | 1 ms | 355 ms | 355 ms |
  | 100 ms | 780 ms | 780 ms |
  | 2,000 ms | 36.1 s | 12.1 s |

  That link takes 352 ms for the bytes. The window starts at 10 KiB and grows fourfold, so it is ahead of TCP's own after one round trip. On a
  connection whose TCP window is already open, the ramp costs those round trips.
- **Silence was not the only timer.** At 64 kbit/s the first 10 KiB take 1.3 s, so a retraction behind them missed the 1.25 s in which a server
  must get something done, and 31 edits went twice. That clock now stands still while bytes that were sent earlier keep arriving.
- **Cutting a run to the room left in its message** gave runs of 256, 90 and 254 edits where 256, 256 and 88 had been. A run is now cut only by its own size.

## Bodies that come late

A `#want` now outlives its askers. Later readers wait for the same answer, and an answer that came late is kept for 4 s, since a client asks again
within 2 s. So nothing is sent twice, and readers of texts still wait only 1.5 s for a silent owner. A call for parts waits 8 s, because it holds up
nobody's text. We considered waiting for as long as the owner's connection shows life, but a node cannot see that through a relay.

## A name with several addresses

The addresses were tried one after another with no limit on each, so a silent one used up the whole attempt. They are now raced, 500 ms apart.
The race covers the whole handshake, because the kernel of a frozen server still completes TCP's.

## What is left

A link slower than 128 kbit/s holds more than a second of bytes until the first pong: a retraction in that moment waited 1.4 s at 64 kbit/s. A link
that narrows suddenly holds the old window until that has drained.
