# A running node was called drained if its only neighbour could not be asked

- **Found by** a model testing the fix of [drained-past-broken-link](drained-past-broken-link.md).
- **How it showed.** Node 5 reached only node 4, and node 4 all but node 1. `drain 5` at node 1 said that it could be stopped, and its texts stayed.
- **Cause.** Only the asked node's own peers were asked for links, and any other node counted as having none.
- **Fix.** A node is away only if every node that cannot be asked is away too.
- **Test.** `dropping::a_node_whose_only_neighbour_cannot_be_asked_is_not_called_drained`, which failed before.
- **Cost.** A dead node is not drained while the asked node lacks a link to some running node, nor removed while the catalog's leader does. Edits do not pass this way.
  A model testing this fix reported that as a regression (`dead-node-outlasts-broken-link`). The fix is kept, since a wait is better than texts that no retraction reaches. That node is now asked by way of a third, which ends the wait.
