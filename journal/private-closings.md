# Guards and closings of private logs

**The problem.** A group's log has two defences of a text's audience. A text is rejected if a ban that was written before it has failed. And after a loss, any member can prove a lost ban, so the seal waits for it.
A private log had neither, because the edits that put its readers out are in its group's log. Three stories showed it: [a failed ban](bugs/private-post-passes-other-devices-failed-ban.md), on one device and on two, and [a waived seal](bugs/waived-seal-lets-dismissed-holder-in.md).

## Guards

Before a run in a private log, the host reads what the group says of it (`core/rules/around.rs`): the author's failures, and whether each of those and of the run's guards leaves a reader in this log.

| Option | Why it lost or won |
|---|---|
| The personal server holds each text until the verdict | It knows nothing of another device's ban, and a carrier holds nothing back. |
| Copy each failure into every private log | A rejected edit would write 65 rows, and a channel that is made later would lack it. |
| Share the group's record of which device knows | A post that is saved in a public group's open channel counts as telling its device, though it was told nothing. The next private post would pass. |
| **Read the failures from the group, and keep who knows in each log** | Chosen. It costs each other device one rejected text in each log that the target reads, unless the failing device has posted since. |

## Closings

| Option | Why it lost or won |
|---|---|
| Make the taking of a role a closing of the group, and list closings in public groups that have a private log | One report gives a public group such a log. All its members would then fetch every leaving, and one lost leaving of a passer-by would hold its seal. |
| Chain the host's own entries in the private log | It misses a role that was taken before the channel was made, where both edits are lost. |
| **Chain dismissals in the group, for each role, and list that chain as the private log's closings** | Chosen. Only the log's readers keep them, they come with each post's verdict, and the personal server needed one changed line. |

A reader recalls them to the log, and the host has the group's seal wait. So the operator sees and waives them where they see all else.

**Cost.** After a loss, a group that has a private log stays sealed while a dismissal or a reader's leaving is missing, even if it is public. Repeating the taking, or removing that member, ends the wait.
A lost change that took `hide` from a role must return or be waived. A dismissal that version 7 decided has no word.
