# Checking private channels and reports from outside

A model that wrote none of [private channels](private-channels.md) or [reports](reports-and-reasons.md) tried to read them as users who may not. It used six scripts on three real nodes and a relay, each run once, which are in [experiments](experiments/checking-private-channels/README.md).
An outsider's check calls `read`, `search`, `get-post`, `get-thread`, `get-attachment`, `list-pins`, `list-unread`, `list-reports`, `list-audit`, `fetch-records`, `list-records`, `export` and `list-outbox`, with the group's id and the log's. It then searches the replies and that server's folder for the text.

## What held

| Tried | Result |
|---|---|
| A member of a public group, the owner's housemate, and anonymous calls to a node and a relay | None got a text or a file. |
| Losing the role, a ban, a removal and leaving, each with a `follow` open through a relay | None got a later post or could post. Joining again did not bring the role back. |
| A hand-over | The earlier owner got no later post, and could still retract. `retract-all` erased theirs from every disk. |
| A revoked device | It got no later post. |
| A restore that lost the taking of a role and a device's revocation, in a public group, through a relay | Neither got a lost or later post, during the seal or after it, though the device's member stayed away. |
| Suspension, and `ban --hide-posts` | Both hold in the channel. |
| Emptying each node in turn, and moving the shard to three new nodes, with the author offline | The text and file stayed, and left the old nodes. |
| Reports, as another reporter, a moderator's housemate, a stranger, and a role that has lost `hide` | None learnt a reason or the reporter. A stranger and a banned member could not report. A retracted report left every disk. |

One check failed by its own fault: it read a suspended channel on a server that had the text from before. A server that had been off got nothing.

## What it found

1. **`purge` refused a private channel's post, given its group,** with "that group has no such post". An operator who is sent a complaint knows the group, and cannot list its logs. The replica now looks in the group's channels too.
   The first fix answered with `Option<Option<_>>`, whose two empty values are one in CBOR, and the test of a wrong group caught that. The new test is `the_operator_purges_a_post_there_by_naming_its_group`.
2. **A `hide` by a moderator who is outside the channel stays pending for ever,** if it names the group. It goes to the group's log, and waits there for a post that never comes. A report gives that moderator the address, so this will happen.
   Their later edits are not held up, and the message says to abandon it. It is [now refused](bugs/hide-outside-a-private-channel-stays-pending.md).

## Not tried

The web app's pages, notifications, carriers and peers, which the feature's own tests cover in part; `recover`; and any of this under load.
