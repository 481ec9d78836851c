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

## A second trial: moves, suspensions, restores and load

Another model, which had written none of it, tried the pairs that were left. It had two kinds of outsider.

- A **spy** speaks the protocol. It holds a feed open on every node and relay, and three times a second makes twelve kinds of call with the ids of both logs. It is told each new post's address and hashes.
  Every byte that comes back is searched for later posts' texts, files and ids. A holder who stays asks in the same ways, and must be given them, so the search is known to work.
- A **personal server** makes the calls of the first trial, opens the web app's pages, exports the log, and subscribes to a push service that the script runs. Its member is alone, a holder's housemate, or a holder's peer.

| Tried | Result |
|---|---|
| All three nodes are drained onto new ones. One holder loses the role, one is banned and one removed, each during a drain. A fourth is banned while the group is suspended. | No spy got a later post. It is kept as `private-channel-stays-shut-through-moves`. |
| A restore loses a moderator's ban and two takings of the role, and the owner's giving that one of those had undone. One relay runs throughout, and one starts afterwards. | None did. It is kept as `private-channel-stays-shut-after-restore`. |
| The same in a private group, with a moderator whose own role was lost too, and with `recover` from one old disk | None did, in one run each. |
| `load.py`: 10,075 posts, while nodes and the relay are killed, paused and drained. Ten holders lose access, each during a fault. | None got any of the 345 to 970 posts that were sent after their verdict while they went on asking. |
| `homes.py`: five personal servers' members, after a drain, under a suspension, under a seal and after it, in a public and a private group | None got a later text, file or notification. |
| A plain `unseal`, with the owner still away | **[It leaked](bugs/plain-unseal-opens-private-channel.md)**, and is fixed. |

We broke the product in two ways to try the kept stories. Both fail if the taking of a role does not reach the channel's log.
Neither notices a channel that ignores its group's seal, probably since the door also refuses a reader whom the sealed group would. The tests in `private_channels.rs` are for that rule.

On a machine with a load of 275, each of the two stories once failed to set itself up. `cluster join` said that the catalog had no majority, so the nodes now join before the spies begin, and the story asks again as that message says.
The other waited in vain for 90 s until no edit was pending for a reason other than `withheld`. Six runs that printed the reasons did not repeat it, though two of those gave up at the rig's own wait of 20 s for a first read.
A post whose proof was lost too would wait as `sealed`, which is our guess at the cause. The story now allows that, and waits for each server by itself.

## Not tried

A real browser's notifications, and the log of reports through a move or a restore.
