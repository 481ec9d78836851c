# A purge that named a trial's node reached the real cluster

- **Found by** a model that rehearsed a restore. 0.3.0 has it.
- **How it showed.** With the manual's two variables exported, `purge --config trial/node-1/config.toml` purged the post on the real cluster.
- **Cause.** With both an address and a token, the configuration was passed over.
- **Fix.** In that case the node is first asked which cluster it is of, and the command refuses unless that is the configuration's. With fewer sources the address and the token come from different clusters, and the node refuses the token.
- **Not chosen.** Letting flags beat variables would miss `HEARTH_CONFIG` beside `--admin`. Comparing tokens would refuse a configuration whose token has been replaced.
- **Test.** `rehearsing::a_command_that_names_a_trial_does_not_reach_the_cluster_that_variables_name`.
- **Cost.** One more request in that case.
