# A node was ready before it had caught up

- **Found by** a model testing the core (`ready-before-caught-up`).
- **How it showed.** In a rolling restart, `/ready` answered 200 a moment after a start. The operator stopped the next node, and writes waited until the first had fetched all that it had missed.
- **Cause.** Nothing compared a voter's state with its leader's last index.
- **Fix.** A node is ready only while each of its replicas has applied all that its leader had three seconds ago (`replica/pace.rs`). Time that the node was frozen counts.
- **Test.** `a_node_that_was_down_or_frozen_is_behind_until_it_has_what_it_missed`.
- **Cost.** A node that an overload leaves over three seconds behind is unready meanwhile.
- **Left.** `/ready` speaks only for its own node. It stays 200 while another is down, so an operator must ask every node.
