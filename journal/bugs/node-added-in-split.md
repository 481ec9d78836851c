# A node that joined during a split let a revocation be acknowledged that the far side lacked

- **Found by** a model, from what [an earlier fix](split-misses-revocation.md) had left. 0.3.0 has it.
- **How it showed.** Five nodes split, two against three. A sixth joined the two, and a revocation was acknowledged on three of six. The far side, three of the five that it knew, went on serving the revoked device.
- **Cause.** Each side counted the nodes that it knew of, and nothing made the two sets meet.
- **Fix.** The catalog marks a node as a newcomer until half of the older nodes have heard of it. A revocation needs half of all nodes, and half of those before each newcomer.
  A node that learns from a peer's word that there is a newer node counts no majority of all until it knows that one.
- **The first fix caused a deadlock,** which a model that tested it found. It kept no record, so it always counted without the newest node too, and refused a join while most of either set were away.
  With four nodes of which the two oldest were lost, no revocation was acknowledged, `join` said to remove them, and `remove` waited for a node to join. With the record no join need be refused, so that check is gone.
- **Tests.** `newcomers_help_no_revocation_past_a_majority_that_may_be_going_on_without_them` replaces the test of the refusal. It lets two nodes join, and checks the revocation itself.
  The others are `without_a_zone_that_has_the_older_half_a_revocation_is_saved_and_a_node_joins`, `a_newcomer_counts_towards_a_revocation_once_the_others_have_heard_of_it`, and the catalog's `newcomers_are_introduced_in_turn_once_half_of_the_older_nodes_have_heard_of_them`.
  No test shows the rule about a peer's word.
- **A gap in that rule,** found by another tester. It compared only the highest number. So when the second of two newcomers crossed the split alone, the far side counted without the first, and served the revoked device for 2 to 4 s.
  A node must now know every number up to the newest: `the_newest_node_does_not_stand_for_those_that_joined_before_it`.
- **Cost.** The catalog has one more field, and a node's answer to another has two more bytes.
- **Removals need no such record,** by this argument. A node is removed only once every shard that is not given up has a leader in reach, and the voters that its placement names. No shard then has a majority across the split.
- **Left.** A shard that the operator has given up may in fact be running across a split, on nodes that are then removed. Nothing can tell those from dead ones.
