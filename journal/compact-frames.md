# Compact frames

## The problem

A reader was sent about 260 bytes for each entry of the worst day, of which 101 are bodies. With 5,000 readers in the storm that is 86 Gbit/s, which is more
than the machines carry. Shorter frames make it worse: a plain frame has about 800 bytes that do not depend on its entries (nine section hashes, the warrant,
CBOR keys), so frames of 5 ms cost 287 bytes an entry.

Signatures, roots and stored formats were to stay as they are. So a compact frame is only another spelling: the reader rebuilds the signed bytes.

## Sizes

`cargo run --release -p hearth-client --example frames` makes up the hot group's log: 120 s at 4,000 edits a second from 6,250 authors with skew 0.5, and a storm of
259,000 entries in runs of 24. That is 739,162 entries, with 100.8 bytes of body each. Each frame is counted with 26 bytes for WebSocket and TLS, as if it were sent alone.

| Frames of | Plain | Compact |
|---|---|---|
| 2 ms | 315.8 | 142.9 |
| 5 ms | 287.1 | 136.8 |
| 10 ms | 274.2 | 134.6 |
| 20 ms | 266.8 | 133.5 |
| 46 ms | 262.6 | 132.9 |

A reduced worst day under `hearth-load` agrees. It had the same hot traffic for 40 s, a storm of 35,000 edits, TLS, and 80 readers on one relay, so frames of about 5 ms. The
median `entry_bytes` was 137.0, and 145.7 for newcomers who stayed 5 s, with their first views.

### The floor is about 130, so 125 is out of reach

This is arithmetic, in bytes for each entry. The first three rows cannot shrink, and come to 122.8. The others are estimates of what an ideal coder would need.

| What | Least | Spent, in frames of 10 ms |
|---|---|---|
| Bodies | 100.8 | 100.8 |
| The hash in the edit's id | 20 | 20 |
| The hash in the id of a revised, retracted or hidden post (10% of entries) | 2.0 | 2.0 |
| Times (1.8 at least), the author (1.8: 12.3 bits if live, and each of 17,000 keys once), and kind, target and length (1.8) | 5.4 | 10.1 |
| The signature, the frame's numbers, WebSocket and TLS | 1.4 | 1.7 |
| In all | 129.6 | 134.6 |

An ideal coder would gain five bytes, or 4%, and would cost every reader a bit-by-bit decoder. An earlier estimate of 115 allowed 14 bytes beside the body,
which is less than the id's hash alone. That hash could be computed from the edit's nonce and its `after`, but feeds hold entries and not edits, and `after` is itself an id.

## The table of authors

An author is 58 bytes in a plain entry, and 32 at least. Readers join, fall behind and move at any time, and bytes must be encoded once for all of them.
Four designs were measured on the same log, in frames of 10 ms ([the program](experiments/frames/author_tables.rs)). The first three are sized from the real encoder's
output, and have no decoder of their own.

| Bytes an entry, for a reader who stays | A table in each frame | The feed's table on joining | Two forms of each frame | A prefix of the definitions |
|---|---|---|---|---|
| Throughout, in calm | 167.1 | 136.0 | 136.0 | **136.0** |
| Throughout, with the storm | 154.8 | 134.6 | 134.6 | **134.6** |
| 1 s, in calm | 172.6 | 195.9 | 175.6 | **163.7** |
| 5 s, in calm | 166.2 | 145.5 | 168.9 | **144.4** |
| 30 s, in calm | 166.5 | 136.8 | 145.1 | **136.8** |
| 5 s, in the storm | 149.2 | 142.4 | 150.5 | **138.9** |
| Before its first frame | 0 | 218 KB; 343 in the storm | 0 | **0** |

- **A table in each frame** has no state, but misses the limit of 150: 6,250 authors seldom repeat among 40 entries.
- **The feed's table on joining** puts 218 KB before each newcomer's first frame. When a relay with 2,500 readers dies, that is 545 MB at the worst moment.
- **Two forms** sends a frame with all its definitions to any reader who might lack one. One unknown author in 40 is enough, so a newcomer gets the long form for over ten seconds.
- **A prefix** won. The feed notes for each author the frame that last named them. A frame's definitions come last, oldest first, and a reader who has had every frame since
  some number lacks exactly those that are older than that. So each reader is sent a prefix of one buffer, with no copy, and is told each author once. The server keeps two numbers
  and a warrant for each reader. The warrant is the very last definition, and is left off in the same way.

A reader learns only the authors of entries that it is sent, and a new `#follow` starts from nothing, so moving between relays needs no agreement between them. A table has
at most 16,384 slots. An author who is silent for a minute gives up theirs, and a feed that has no frames drops its table.

Frames from the log, and frames for readers of only some channels, have a table of their own, at the cost of the first column. Such a reader misses the entries in which the
feed's table was taught, so it would need a record for each channel. It also still gets 33 bytes for each section that it does not follow.

A DID's 44 digits of base 58 are read as base 64, which gives 33 bytes. The key is 32, but turning it back into digits is a long division for every definition.

## CPU

The same example, with optimised code on a busy shared machine, where a signature took twice its usual 22 µs. These are nanoseconds for each entry: the medians of five
alternating runs, in two sittings. Fifty readers take turns, so that their tables do not stay in the cache.

| | Plain, 20 a frame | Compact | Plain, 80 a frame | Compact |
|---|---|---|---|---|
| A reader, from the message to checked entries, without the signature | 1,062; 1,197 | 905; 849 | 682; 761 | 665; 758 |
| The signature, in either form | 2,136; 2,219 | | 420; 533 | |
| A light follower that lacks no body | 286; 279 | 16; 17 | 44; 65 | 2; 4 |
| A server, once for all readers with one filter | 551; 791 | 3,463 | 324; 311 | 3,452 |

- A reader must write each entry to hash it, where it had to parse it. The two cost about the same, and SHA-256 is the largest part of both. What falls is the cost of a frame.
- **In short frames the signature is most of a reader's work.** Frames that arrive in one send could be checked as a batch, which was not tried.
- The server's figure includes about 700 for opening the frame, which a feed does anyway. It opens the frame again for the filter, and then rebuilds its own output and compares the header.
  That is about 2% of a core at 8,300 entries a second. In return, a frame with anything unforeseen in it, such as a later release's field, is sent plain and never wrong.
- That check first used a reader's table, and so cleared up to a megabyte for each frame, at 3,832 and 4,276. It now looks only at the frame's own definitions.

A light follower keeps no table, which for 5,000 of them would take gigabytes. A frame says how many of its bodies are lacking and defines those entries' authors again, so such a follower reads
80 bytes of most frames.

## Left as it was

Relays take plain frames from upstream, since there are few of them and each keeps the plain frame anyway. So do peers and `getLog`.
