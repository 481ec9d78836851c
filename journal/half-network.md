# Half of the network on one machine, change by change

## The problem

On separate machines [the whole network collapsed](whole-network.md), and such a run costs 25 core-hours. `workloads/half-on-two-cores.toml` has half of every count and rate, on nodes of two cores, and shows the same overload on one machine in three minutes.
It has 60,000 personal servers, 2,250 live edits a second, a storm of 4,000 servers at 25 s, and a leader killed at 45 s.

Single runs had misled us before, since a virtual machine's host can take half of its time. So the tool now reports the steal in each phase, and each comparison below is three alternate runs on a machine that ran nothing else (32 cores of AMD EPYC).
The two commits of a pair have the same three seeds, and each ran its own load tool. No phase lost over 3% of the nodes' time. The tool's personal servers lagged in most seconds of the storm, so the delays are not the servers' alone.

    target/release/hearth-load run workloads/half-on-two-cores.toml --seed N --report r.json
    python3 bench/brief.py r.json

## Relays that answer, and clients that stay

`6c3c02bb` adds [relays that answer](relays-that-answer.md), and the first step of [staying with a late host](late-host.md). We did not separate the two. The seeds were 781201 to 781203.

| | 9996345b | 6c3c02bb |
|---|---|---|
| Edits with no verdict at the end | 21,682; 9,989; 37,357 | 0; 0; 0 |
| Views that did not settle | 38,382; 38,512; 38,930 | 0; 29,895; 0 |
| The storm drained, s | Never, in all three | 64; 84; 76 |
| Hot group visible at p99, ms: in calm | 107; 96; 134 | 77; 80; 83 |
| In the storm's first 20 s | 9,519; 1,456; 1,921 | 994; 5,923; 3,484 |
| After the kill | 611; 12,476; 19,169 | 157; 186; 273 |
| Newcomers' join at p99, s | 2.4; 1.8; 1.5 | 2.0; never; never |
| The nodes' CPU, s | 538; 573; 557 | 416; 493; 460 |
| Checks met, of 18 | 8; 8; 7 | 8; 8; 7 |

The second run of `6c3c02bb` also complained of submissions without a verdict after settling, though every timed edit had one and the checker found every promise held. We did not keep its report, so we cannot say which they were.

## Signed heads, kept edits and quiet groups

`73bd6fa0` adds [signed heads](signed-heads.md), edits that are kept until their verdict, and relays that keep quiet groups and ask for the map by shard. The seeds were 781211 to 781213.

| | 6c3c02bb | 73bd6fa0 |
|---|---|---|
| Edits with no verdict, and views that did not settle | None | None |
| The storm drained, s | 72; 69; 74 | 75; 72; 63 |
| Hot group visible at p99, ms: in calm | 80; 81; 81 | 81; 83; 81 |
| In the storm's first 20 s | 4,805; 2,177; 2,499 | 3,170; 3,129; 2,092 |
| After the kill | 160; 174; 218 | 192; 156; 141 |
| The other groups' slowest edit, s | 24.7; 6.3; 40.3 | 6.0; 6.7; 4.2 |
| Newcomers' join at p99, s | Never; 3.7; never | 4.4; never; 4.5 |
| An idle server's bytes a second, p90 | 11,403; 11,149; 11,362 | 12,091; 12,009; 12,231 |
| The nodes' CPU, s | 446; 443; 451 | 447; 435; 414 |
| The relays' CPU, s | 452; 442; 458 | 485; 463; 433 |

**We expected more.** Entries that the nodes searched fell from 3.8 to 1.6 million, and their `send` threads from about 0.25 cores to 0.07, but the nodes' CPU in all hardly moved. The gain is the end of the slowest edits.
Signed heads cost an idle server about 800 bytes a second.

## The journal of texts, and then the scheduler

Both builds have [the journal of texts](journal-of-texts.md). The second, `ebf1a677`, also has [the scheduler](credit.md), and the first is `0142d965` with the fix that lets it build. The seeds were 781221 to 781223.
**This machine's host stole unevenly,** and the figures follow the steal more than the build.

| | Without the scheduler | `ebf1a677` |
|---|---|---|
| Stolen from the nodes in the storm's first 20 s, % | 23; 1; 10 | 1; 6; 1 |
| Submissions with no verdict at the end | 2,652; 0; 9 | 0; 0; 0 |
| Views that did not settle | 37,605; 0; 19,284 | 0; 14,121; 0 |
| Bodies that came over 5 s late | 0; 0; 0 | 0; 0; 1 |
| The storm drained, s | Never; 70; 82 | 74; 81; 74 |
| Hot group visible at p99, ms: in calm | 119; 87; 91 | 96; 90; 80 |
| In the storm's first 20 s | 6,013; 2,462; 3,854 | 3,205; 4,346; 2,292 |
| After the kill | 242; 147; 164 | 128; 151; 129 |
| The other groups' slowest edit, s | 24.3; 20.0; 9.5 | 7.8; 7.8; 17.1 |
| Newcomers' join at p99, s | Never; 2.7; never | 3.2; never; 4.4 |
| The nodes' CPU, s | 448; 428; 448 | 423; 455; 423 |
| Checks met, of 18 | 8; 7; 8 | 8; 8; 8 |

At equal steal the scheduler shows no clear gain or loss, so we kept it for the shares that it guarantees. The journal took the nodes from 4.3 cores in calm to between 4.0 and 4.2, on another machine.
With 23% stolen, the storm did not drain before the run ended. Verdicts still came at 20,000 a second then, so that was slowness and no collapse.

### What stood in the way then

- **Calm takes four of the six cores,** for 2,900 verdicts a second. On each node, consensus and its log take half a core, and sockets and tasks 0.3 to 0.45. Those costs are paid for each small batch, so one beat for all shards should remove most.
- **Live edits wait for seconds early in the storm,** while the nodes have about a core idle between them. We have not found where they wait. The relays' eight cores average over half busy, the tool's personal servers lag then, and 4,000 to 5,500 dials are made for servers that only seemed silent. Profile the relays and the tool first.
- **An idle server gets 12,000 bytes a second,** where the limit is 3,000. That was so before these changes too.
- **The tool changed too.** Simulated servers now send fewer probes and lookups, as real ones do, so the tool's own CPU fell by about a tenth.

## The beat, two gates, and relays that wake polls at a pace

`b95553be` adds [the beat](beat.md), [a gate each for live edits and backlog](two-gates.md), [paced polls](relay-first-seconds.md), [cheaper texts](cost-of-an-edit.md) and a quicker load tool. Those pages have single runs of each by itself. The seeds were 782111 to 782113, and at most 3% was stolen from the nodes.

| | `3cb252dc` | `b95553be` |
|---|---|---|
| Hot group visible at p99, ms: in calm | 81; 92; 101 | 75; 86; 78 |
| In the storm's first 20 s | 1,821; 3,742; 2,494 | 217; 303; 238 |
| After the kill | 160; 166; 168 | 119; 149; 158 |
| The other groups' slowest edit, s | 5.0; 50.2; 52.2 | 0.7; 0.8; 0.6 |
| The storm drained, s | 68; 75; 77 | 51; 63; 63 |
| Newcomers' join at p99, s | 3.9; never; 4.9 | 0.8; 1.0; 0.4 |
| Views that did not settle | 0; 0; 2,890 | None |
| The nodes' cores in calm | 3.9; 4.3; 4.2 | 2.7; 3.4; 3.2 |
| The nodes' CPU, s | 431; 467; 449 | 308; 361; 355 |
| Checks met, of 18 | 8; 7; 8 | 13; 11; 11 |

The seconds were in the relays' run queues, and not on the nodes. Live edits still take about twice their limit early in the storm, and [an idle server's bytes](idle-bytes.md) are five times theirs.
