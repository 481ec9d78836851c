# Comparing fairly with peers

**The problem.** The first comparison gave each peer one setting for its readers, showed NATS 20 s behind, and had no figure for etcd's
hot group. Nothing said how much of Hearth's own delay any sender would have. `bench/peers/README.md` has the method as it is now, and
`docs/performance.md` the figures. The trials below were short, on eight cores of a busy machine, so they chose the method and are not quoted.

## What was unfair, found by reading the two tools side by side

| It favoured | What | Now |
|---|---|---|
| The peers | A percentile covered only the entries that arrived. A reader that failed dropped out in silence. | Each entry has a number. Every one that a timed reader lacks is an infinite sample, and a second copy does not count. |
| The peers | Links between their nodes were plain, and Hearth's always have TLS. | All have TLS. |
| The peers | Their hot group got none of the storm, and Hearth's gets about a ninth. | It gets its share. |
| The peers | They had 20 s to settle, against the hot group's 10. | 10 s. |
| Hearth | Their readers shared threads with their writers, so busy readers delayed acknowledgments. | Each side has its own threads, and the readers' lag is printed. |
| Hearth | They were timed from a cold start, and sent 300 bytes for each entry. | They warm up for 2 s, and send what Hearth's readers got. |
| Hearth | Hearth spaces its sends to a crowd. The peers' writes went out as they came. | NATS and etcd also get trials with spaced writes. PostgreSQL's poll does the same job. |
| Hearth | One refused write ended a peer's run, and so did a run of 150 s, with no figure. | A write is retried, and a run ends on time with what it has. |

What remains is listed in the README. The largest is that the peers are written to in batches. A connection for each of 5,000 writers would
measure PostgreSQL's processes, which nobody would deploy that way.

## etcd's hot group

No record says why it was left out. The old program did give a figure when tried again, of over a second, with its clients short of cores.
Each transaction is a revision, and etcd sends each revision to each watch, so writes that go out as they come cost the most. Spacing them by 10 ms
lowered the delay in the trials. The old program could not space them, could not tell its own lag from etcd's, and printed nothing if a
write timed out. All three are mended.

## NATS's republishing

With a consumer for each reader the servers were the limit. Republishing costs them much less. I first read it with the client library, and
in most trials the readers fell seconds behind and lacked entries, while their own timers were up to a second late. That would have been
published as NATS's failure. A reader of thirty lines that speaks the protocol did not fall behind, with over twice as many readers. It still asks
for the headers, since a real reader needs the sequence numbers to see a gap. It does not fetch what it missed, so a gap is unfinished samples.

## The hot group's share of the storm

A group has one writer, so that its order holds. I first put its backlog in the same queue as its live entries, which then waited behind
it: a fault of the client, and one that Hearth avoids by putting live edits first. Now a batch takes every live entry and up to 250 of the backlog.

## Choosing a setting

Running every setting for the whole 30 s would take about six minutes. A short run flatters a system that is slowly falling behind. So each setting gets
four seconds, and the best runs afresh for the whole time. Only that run is compared with Hearth, which also keeps a lucky trial out of the result.

We did not pack many entries into one message or row. It would help every peer, but its log would no longer number entries.

## The floor

A sender that wakes on a timer needs a sweep of its own, and adds the wait for the timer to the wait for a turn. A thread that goes round its readers
and sends each whatever is new has only the second wait, and its round grows with the work. It spends its whole core, which a floor may do.

The round trip is a real wait before the send. As in `hearth-load`, TCP itself sees only loopback.

## The first full run

Seed 1603, on an idle machine. These are the 4-second trials, and the layouts that lost; [Performance](../docs/performance.md) has the winners.

| Hot group | Visible, p99, ms |
|---|---|
| PostgreSQL, polled every 5 / 10 / 20 / 40 ms | Out of time / 3,196,101 samples unfinished / 406 / 45 |
| NATS, with consumers / republishing / the same with writes 10 ms apart | 3,006,565 unfinished / 77 / 88 |
| etcd, with writes as they come / 10 ms apart / 30 ms apart | 44 / 33 / 52 |

| Storm | Drained in, s | Hot group saved, p99, ms |
|---|---|---|
| PostgreSQL, three writers and batches of 1,000 | 10.8 | 112 |
| NATS, the same | 16.4 | 154 |
| etcd, six and 3,000 | 13.9 | 313 |

etcd, which we had left out, is the best peer for the hot group. PostgreSQL once gave 28 to 38 ms with a poll of 20 ms, and drained the storm in 5.6 s. We did not
separate how much of its fall is the fairer method and how much the machine's hour.
