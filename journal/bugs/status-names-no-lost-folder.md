# `cluster status` gave no cause when nodes had lost their data

- **How it showed.** With two of three nodes on empty folders, or one on an old image while another was away, it said that shards had no leader, and showed those nodes as `up`.
- **Cause.** It knew only of nodes that wait after a reboot. One that is known to have lost data waits for nobody.
- **Fix.** Each node says which of its replicas have a log, and which of those have no vote and why. For every shard with no leader, the status names each running node that cannot vote, with the cause and what to do.
- **Tests.** `the_status_names_two_nodes_on_empty_folders` and `the_status_names_a_node_on_an_old_image_while_another_is_away`. The state `copied folder` has no test.
