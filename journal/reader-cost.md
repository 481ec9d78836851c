# What an entry costs a reader

A view spent 2.2 µs on each entry, against a floor of 0.5. The aim was to halve that and keep every check. **It fell by about a third, so the aim is missed.**

## How it was measured

The `costs` example of `hearth-client` now gives views a busy group's mix in plain frames of 200 entries: posts, reactions, revisions and retractions, in eight
channels. It times the second half of 120,000 entries, when each view is full and must let go of a body for each that it takes. Twenty views take turns, so
their memory is cold. The old example had only posts and one view, and hid most of the cost.

The machine had one to three runnable threads for each core, and everything took about twice as long as on a quiet one. So these are CPU times, from an optimised
build without link-time optimisation. Five builds ran side by side on cores of their own, five times, changing cores each time. Runs of one build differ by up to a quarter
either way, so only the whole gain is beyond doubt.

| Median of five, µs; each row includes those above | An entry, in one view | An entry, in each of 20 | A frame of one entry |
|---|---|---|---|
| Before | 3.21 | 4.08 | 51 |
| Bodies lie end to end, with a small index | 2.79 | 3.54 | 53 |
| Timeline pages and leaves get their room at once; the tail is trimmed without a search | 2.85 | 3.38 | 56 |
| The signer's key stays unpacked; the search for `uncacheable` is built once | 2.58 | 2.95 | 42 |
| New bodies enter the index 32 at a time | 2.06 | 2.64 | 33 |

The last step cannot have changed a frame's cost, so 42 against 33 shows the noise in that column. In a profile, unpacking points fell from about 28% of a signature's check to 17%.

## Bodies

They were the largest part: 24% in the map, and 11% more in the allocator and in counting references. Each took two allocations and a 80-byte row at a random place, and
each of those was missed in the cache again when the body left. Now the bytes go at the end of a ring, and leave from its front without being touched. A body that has left
stays in the index until that is full and is made anew, in one pass.

A removed body is overwritten with zeros at once, and the ring is rewritten when such gaps are a third of it. The price is that reading a post copies its body,
and so does cloning a view.

Two designs were turned down without being built. Bodies could be slices of their frame, but then one short post would keep a whole frame in memory, retracted bodies included, outside the budget.
The index could be ordered by the time in an edit's id, which would keep new rows together, but authors choose that time and could crowd one place.

## A frame's fixed cost

I was told that a frame's warrant is verified each time. It is not: the last good one was already remembered. What remains is one signature's check, nearly all of it curve arithmetic.
At 100 frames a second that is as much as the entries of a group at 1,500 edits a second, so shorter frames are paid for here. Checking together the two or three
frames of one read would share some of that work; it was not tried.

## Reads beneath TLS

rustls asks its socket for 4 KiB at a time, so a 25 KB send took seven system calls. It now takes one. `experiments/sends/tls_reads.rs` gives a reader's CPU for each message, over 500 connections:

| Median of five alternate runs, µs | 200 B | 6 KB | 25 KB |
|---|---|---|---|
| Before | 8.9 | 21.3 | 37.5 |
| Reading ahead | 9.5 | 19.5 | 30.7 |

Divided by the sender's cost in the same run, which takes out the machine's drift, the gain at 25 KB is 15%. Short messages pay about half a microsecond for the buffer.
tokio's `BufReader` was not used, since it keeps its buffer for the life of each connection.

## What is left

Before the last step, a profile of 20 views had SHA-256 at 22%, the bodies at 17%, finding and changing pages at 16%, and copying at 6%. An entry is hashed in its section, as a leaf,
and in the tree above it, and its body once; those are checks, and stay. The rest is mostly cache misses on old pages of marks. A mark is large, and one that is inserted
moves those after it. Compact frames were not timed here.

## The library alone

CPU time on one thread of a shared Intel Xeon VM, without sockets, for posts of 150 bytes, from
`cargo run --release -p hearth-client --example costs`:

| Work | µs |
|---|---|
| A live edit, from writing to its verdict | 12.4 |
| A queued edit, in runs of 1 / 16 / 256 | 11.0 / 2.0 / 1.4 |

The example also times a view of a busy group, in plain frames of 200 entries. On a heavily loaded AMD EPYC VM, an entry took 2.1 µs in one view, and 2.6 µs in each of
20 views that share a thread. Each frame adds one signature's check, which took 30 to 40 µs there.
