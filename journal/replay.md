# Replaying and auditing a whole log

## The problem

A replay of 50 million entries must apply each one and check both roots in 30 s, so at 1.7 million entries a second or more.

## Options

`experiments/client/replay_ways.rs` runs both on 4 million entries that are already in memory, in the mix of `big-history.toml`. The machine
was a 32-core Intel Xeon VM at a load average of about 100, so the CPU times are better evidence than the rates.

| | CPU for each entry | Entries a second |
|---|---|---|
| One thread that holds every page | 1.36 µs | 0.70 million |
| Frames opened in parallel; pages shared out among workers (6 threads, three runs) | 1.40–1.47 µs | 1.9–3.0 million |

At the full 50 million entries, still from memory, one thread took 87.8 s. Six threads took 14.8, 16.6 and 20.4 s, at 1.65–2.12 µs of CPU each.

So one thread cannot pass on any schedule. Because each page is an automaton of its own, the parallel version
needs no lock and does almost no extra work. It keeps only the hash of a full timeline page. The log's tree is still folded on one thread,
beside the rest.

## From real nodes

2,970,241 entries (60% posts, 40% reactions, in runs of 100) on three nodes, the same loaded machine, 8 threads:

| Command | Client CPU | Nodes' CPU | Peak memory | Wall time |
|---|---|---|---|---|
| `hearth audit --roots-only` | 5.6–6.5 s | 2.9–3.3 s | 730–770 MiB | 2.3–2.6 s |
| `hearth audit` | 16.5 s | 8.0 s | 1,357 MiB | 8.7 s |
| `hearth export` (949 MB) | 7.7 s | 7.3 s | 707 MiB | 3.2 s |

On 5.9 million entries with 32 threads, seven runs of `--roots-only` took 1.9, 2.5, 3.2, 3.5, 9.4, 10.6 and 14.9 s, for about 12.5 s of CPU. We
suspected a stall in the download, but in the two slow runs that we sampled the threads were runnable and waiting for a core nearly all the
time. We have not timed 50 million entries from real nodes.

## Auditing permission without the rejections

The log has no trace of rejected edits, and we feared that an audit would need the verdict table. It does not: a rejection can only count
against a later edit, so each saved edit is saved again by the same `admit`, with the same effect. The one exception is `after`, which may
name a rejected edit and would wait for ever. The audit drops it, and so cannot show that the host kept to it.

Deciding runs on one thread, since each verdict depends on those before it, and it keeps every saved edit's id in memory. Signatures, the
larger cost for live edits, are checked on all cores.

## Time and memory

On a shared Intel Xeon VM, for 5.9 million entries signed in runs of 100, fetched from three nodes:

| Command | CPU time | Peak memory |
|---|---|---|
| `hearth audit GROUP --roots-only` | 12–13 s | 1.2 GiB |
| `hearth audit GROUP` | 38 s | 2.1 GiB |

Memory grows with the log: both keep every reaction and revision, and a full audit also keeps each
entry's id. A log of edits that were signed one by one costs a signature check for each.

## An honest log that fails

One kind of honest log fails a full audit. After a loss, version 4 of the rules could note one field of a `setDoor` or `limitChannel`, and then reject the edit for its other field.
An audit sees no rejection, so it can give a later edit another effect than the host did. Such a log cannot be mended. `--roots-only` still passes, and version 5 writes no such log.
