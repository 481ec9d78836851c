# A running node was called drained across one broken link

- **Found by** a model checking its record of drains under faults.
- **How it showed.** Only the link between the asked node and the leaving one was silent. `drain` said that the node could be stopped, and 120 of its 200 texts stayed on its disk, also after their retraction.
- **Cause.** `Bodies::dismiss` took 350 ms of quiet on its own link to mean that the node was away, and an away node is not waited for. So a short pause did the same, and `remove` shared the mistake.
- **Fix.** A node is away only if no node has a link to it, however quiet. One that does not answer that question counts as having a link. The order to erase goes by way of any node that has one.
  A lender of a shard that is given up is judged away by the same rule.
- **Tests.** `dropping::a_node_behind_a_broken_link_has_no_body_once_it_is_drained` and `dropping::a_silent_node_is_not_called_drained_until_every_link_to_it_is_given_up` both failed before. No test has the lender behind a broken link.
- **Cost.** A drain or removal waits up to 5 s more for a node that has just gone silent. Nodes have two new requests, which 8ead677 ignores, so a dead node is not drained or removed while such a node is linked. Edits do not pass this way.
- **Left.** A node that is frozen for longer than that cannot be told from a dead one.
