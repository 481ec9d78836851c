# In two kinds of outage no node reported one, and readers lost their texts

- **Found by** a model that tested personal servers. In 0.3.0 it cost only the texts of views that nobody watched. It became worse when watched views began to give up theirs too.
- **How it showed.** With three of five nodes killed, 6 of 16 groups that a member was reading went blank within 55 s. With one of three dead and a second on an empty disk, a group went blank after 70 to 112 s.
- **Cause.** A view keeps its texts without news only while a server reports an outage, and a node judged that by counting the replicas that it heard.
  In the first case the shard had its leader, but confirmed no read, since its nodes might have been the far side of a split. In the second a majority was heard, but one of them could not vote.
  That node did say `#cutOff` to a ping, but a client that keeps getting stale replies sends none.
- **Fix.** A node also reports a shard whose replicas have elected nobody for ten seconds, whatever the reason. No retraction can have been saved meanwhile. And it reports every shard while it is not on the main side.
- **A relay had [a like gap](split-behind-relay-drops-texts.md),** which `a_relay_reports_an_outage_when_some_nodes_are_cut_off_and_the_rest_cannot_serve` tries on whole nodes.
- **Tests.** `a_node_reports_an_outage_though_it_hears_a_replica_that_has_lost_its_disk`, and `a_node_reports_an_outage_of_a_shard_that_has_a_leader_if_most_nodes_are_down`. Both failed without the fix.
- **Cost.** Readers on the far side of a split keep stale texts, as they do at a node that is cut off.
