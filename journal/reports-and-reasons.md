# Reports across servers, and reasons

**The problem.** A report [stayed on its reporter's server](reports-and-notifications.md), so most moderators never saw it. A ban said nothing of why. The options were weighed by reading.

## Reports

A report is a post in a [private channel's log](private-channels.md) that the owner and the holders of `hide` read. So it gets the five promises, retraction, backups and the door with no new state on the host.
Any other member stands there as `left`, which reads nothing, and one rule lets such a member post.

| Who makes the log | Why it lost or won |
|---|---|
| Every founding | It doubles the logs of a host, and older groups have none. |
| A moderator, by a switch | Until then a report goes nowhere. |
| The first reporter, by an edit in the group | That names the reporter to everyone. |
| The host, at the first report, with no trace in the group's log | Moderators would have to poll for it, and anyone could probe for the log all the same. |
| **The host, at the first report, with one entry in the group's log** | Chosen. Readers learn when the group's first report was made, and nothing of who made it or what it is about. |

The channel's id holds the group's, so the first report tells the host which group to look in. The host lists no post of an outsider's after the entry that set their standing. A reporter's own report would
then be missing from their records on a new device, so the host restates their standing after each report.

## Reasons

A reason is a second edit, `giveReason`, and stays in the group's log for good. The dialog and the manual say so.

| Option | Why it lost or won |
|---|---|
| A field on the four actions | About 300 places build or match them, and a lost ban's ranking would have to carry the text. |
| A post in the log of reports, shown to its subject | It could be erased and would be private. But the door would need a new exception, for a body that goes to someone who may not read its log. |
| **An edit of its own, which the host repeats to its subject** | Chosen. The ban never waits for it. |

Both new entries are a `note` on the effect that changes nothing, since readers of earlier releases pass over a field and stop at a variant.
