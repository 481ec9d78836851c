# A personal server dropped its texts while the host was down behind a relay

- **Found by** reading [the fix that made unwatched views give up their texts](starved-relay-keeps-text-alive.md#the-third-fix).
- **How it showed.** With every node down and a relay up, a view dropped its texts after 26 s, though reads may go on in an outage.
- **Cause.** A relay reported an outage only if a node had told it of one. With no node left it said nothing, and silence counts as lateness.
- **Fix.** A relay goes on knocking at an upstream that it has lost. If none has a link or accepts a connection, it says `#unserved` to whoever asks about a group, and `#cutOff` after a poll.
  A failed dial would not do as evidence, since a starved relay's dials fail too.
- **That did not reach a real personal server,** as a model that tested it found. Its first message is for a node, so the relay read no further, and hung up after two seconds. Since watched views now give up their texts too, a member who was reading lost them all within 46 s. The relay now says `#cutOff` as it holds that message back.
- **Tests.** `a_relay_reports_an_outage_when_most_of_its_nodes_are_down_and_when_all_are`, and `a_relay_with_no_node_reports_the_outage_to_a_client_that_begins_by_writing`.
- **Cost.** A relay that is itself cut off from a sound host cannot tell that from an outage. Its clients look for another server, and keep their stale texts if they find none, as they do at a node that is cut off.
- **What is left.** Nodes that are all frozen still accept connections, and so does a proxy in front of dead ones. Both look like a late host, and the texts go, now also from views that are watched.
