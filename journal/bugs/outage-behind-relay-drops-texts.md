# A personal server dropped its texts while the host was down behind a relay

- **Found by** reading [the fix that made unwatched views give up their texts](starved-relay-keeps-text-alive.md#the-third-fix).
- **How it showed.** With every node down and a relay up, a view dropped its texts after 26 s, though reads may go on in an outage.
- **Cause.** A relay reported an outage only if a node had told it of one. With no node left it said nothing, and silence counts as lateness.
- **Fix.** A relay goes on knocking at an upstream that it has lost. If none has a link or accepts a connection, it says `#unserved` to whoever asks about a group, and `#cutOff` after a poll.
  A failed dial would not do as evidence, since a starved relay's dials fail too.
- **Test.** `a_relay_reports_an_outage_when_most_of_its_nodes_are_down_and_when_all_are`.
- **What is left.** Nodes that are all frozen still accept connections, and so does a proxy in front of dead ones. Both look like a late host, and the texts go, now also from views that are watched.
