# A fork was missed after a restart, a compaction or a move

- **Found by** a model checking a record of clients' requests (`fork-survives-restart`), and by a model reading the code. The simulator reproduced all four.

| How it showed | Cause | Fix |
|---|---|---|
| An image from before the growth led alone, was restarted, and was joined to the real log. | It was suspected only if it had led in the present run, and only in memory. | Any old disk that could lead alone is suspected, and that is stored. |
| The true copy came back after the forked leader had compacted, and took a snapshot. | Only Raft compared terms, and it sees none of a snapshot. | Replicas remember where their compacted terms began. The leader is asked before a snapshot is fetched. |
| The shard had also moved, and the true copy was erased. | A dismissal compared only indexes. | The same question comes before a dismissal. |
| A halted shard went on after a restart. | The contradiction was kept in memory. | It is stored until `recover`. |

- **Tests.** The simulator's `stories/forks.rs`, with three replicas and five.
- **Cost.** One round trip, and up to a heartbeat, before a snapshot or a dismissal. Two bytes in each replica's record, and a value of up to 256 terms for each shard.
- **Left.** A fork that is over 256 terms old, or older than the upgrade, did not halt the shard. [A later fix](old-fork-goes-unnoticed.md) remembers more terms.
