# The test of pairs

Nearly all faults that stranded a member's records came where two features meet, such as a recovery and a pairing. So
`crates/hearth/tests/e2e/pairs` takes three members of one shared server through 30 random events, on real processes.

| Who | Events |
|---|---|
| A member | Posts with or without a file, revises, retracts, leaves, joins and flushes |
| Their devices | One is killed, started offline or online, or paired. The member moves by pairing or by export, or loses all and recovers. |
| The moderator | Hides, shows again and removes |
| The shared server | Its disk fills, and its operator removes someone who has moved out |
| The host | It is backed up, and once restored |

Whenever `flush` exits with 0, the device must have each of the member's live records, and most nodes' disks their texts and
files. The test looks at the disks, since a read would have the host fetch what it lacks. At the end it also checks that
no disk has a retracted text, and that the host shows every live post while all owners are off.

It leaves out the web app, so the row of a sign-up is written by the test. It excuses only
a retracted text on a server whose key its owner had revoked. A seed fixes the draws, but not the timing.
