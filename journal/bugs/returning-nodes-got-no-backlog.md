# Nodes that came back got none of a relay's backlog

**Seen:** in a trial of `three-networks`, three of nine nodes let in under 500 edits a second for the rest of the storm, after their zone had been cut off.

**Cause:** a relay chose a node for a backlog only when its turn came in the relay's own line. After ten seconds in a lobby a backlog gives up its place in that line, so in a long storm nearly all end up in the lobbies.
A crowded node told some to move, and the relay dropped that advice.

**Fix:** the relay takes such a backlog to the node where it has fewest clients. Its client notices nothing.

**Test:** `a_relay_moves_backlog_that_waits_on_one_node_to_those_that_come_back`.
