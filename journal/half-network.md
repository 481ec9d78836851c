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
