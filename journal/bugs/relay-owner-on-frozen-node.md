# A relay does not watch the connection that it keeps for a client

**Found by** models testing for hangs, in `relay-owner-on-frozen-node`, `relay-idle-proxy` and `chain-keeps-dead-relay`, and by reading: a node that froze between its pong and its answer
stalled a write until the client sent it again, a minute later.

**The cause:** the relay answers a client's pings itself, and timed the client's upstream connection only from a send to the next message. So it missed a frozen node, and let a proxy close the connection as idle.
An upstream relay's `#error` was passed on without ranking that upstream last.

**The fix:** the relay pings that connection after 15 quiet seconds, after 3 if an answer is due, and at once when the upstream has failed on another link. An `#error` that tells of an outage counts as a failure.

**Tests,** in `server/links.rs`: `a_relay_sends_a_silent_holder_away_when_its_node_freezes`, `a_relay_takes_a_writer_away_when_its_node_freezes_between_a_pong_and_the_answer`,
`no_connection_of_a_relays_is_quiet_for_long_enough_that_a_proxy_closes_it` and `a_relay_leaves_an_upstream_relay_that_has_lost_its_node`.

**Later,** a second tester found that a personal server of an earlier release, which knows no `#unserved`, still stayed on a relay's cut-off node (`relay-strands-released-home`). The relay now ends such a connection
if another upstream is in touch: `a_relay_takes_a_writer_away_from_a_node_that_is_cut_off`.

**The cost:** a timer each second, and a ping every 15, for each client that writes or holds bodies through a relay.
