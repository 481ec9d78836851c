# Four wrong answers to the operator

Models found these while they used a cluster.

| How it showed | Cause | Fix and test |
|---|---|---|
| `status` gave 198 edits a second two minutes after a load, even for a dead node. | It showed the balancer's figure, which is a median of five minutes, summed over the shards that a node should hold. | Each node gives its own rate over five seconds: `the_rate_follows_a_load_within_seconds`. |
| `status` waited for a node that it listed as `up`. | That node ran on an empty folder, which only the waiting node knew. | It is listed as `empty folder`, and the wait says why: `a_node_that_is_awaited_though_it_runs_is_shown_as_empty`. |
| `remove` suggested `--without-texts` while it was finishing safely. | It took every absent lender for the holder of an only copy. | It uses the balancer's own test, `Progress::needs`: `a_dead_node_whose_shards_have_other_replicas_is_never_said_to_have_the_only_copies`. |
| An empty `config.toml` passed `--check`. | Every setting has a default, and the credentials were not read. | The check reads them, as a start does: `settings_that_lead_to_no_credentials_fail_the_check`. |
