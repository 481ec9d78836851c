# Two shards that never settled

Both were **found by** the simulator's `grown` workload, in 9,000 seeds. Their test is `a_grown_cluster_recovers_under_seeds_that_once_hung`.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 1002894 | A shard that resumed after a survey took no writes, through a hundred terms. | Its leader at once handed over to the preferred node. That could not be elected, since the new voters were not yet committed, and those that lagged never had time to begin a snapshot. | Such a leader hands over only to a sounder copy. |
| 1005461 | A shard stayed unsettled, so its nodes never became ready. | A node had run on an empty folder for a moment, and was added as a learner. Its real disk came back and led, and took that learner for its own node's present identity. | A leader knows its own. |

- **What failed.** A story by hand for the first passed without the fix.
