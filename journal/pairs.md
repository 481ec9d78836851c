# The test of pairs

Nearly all faults that stranded a member's records came where two features meet, such as a recovery and a pairing. So
`crates/hearth/tests/e2e/pairs` takes three members of one shared server through 30 random events, on real processes.

| Who | Events |
|---|---|
| A member | Posts with or without a file, reports, revises, retracts, leaves, joins and flushes |
| Their devices | One is killed, started offline or online, or paired. The member moves by pairing or by export, or loses all and recovers. |
| The moderator | Hides, shows again and removes, and gives and takes a private channel's role |
| The shared server | Its disk fills, and its operator removes someone who has moved out |
| The host | It is backed up, and once restored |

Whenever `flush` exits with 0, the device must have each of the member's live records, and most nodes' disks their texts and
files. The test looks at the disks, since a read would have the host fetch what it lacks. At the end it also checks that
no disk has a retracted text, and that the host shows every live post while all owners are off.

It leaves out the web app, so the row of a sign-up is written by the test. It excuses only
a retracted text on a server whose key its owner had revoked. A seed fixes the draws, but not the timing.

## Runs since hidden posts lost their excuse

All ran on a busy machine, mostly with 14 seeds at once on four cores. The first three rows still had the excuse or the code from before it went.

| Code | Seeds | Result |
|---|---|---|
| 0069b7cb | 1000 to 1027 | 26 passed. In 1015 and 1022 the cluster was not ready in 60 s, while other tests stalled the disk. |
| An earlier build | 1000, 1009 and 1016, three times each, and once more beside busy loops | All 12 passed. |
| 0069b7cb, with `flush --wait 0` | Those three | All failed: [a repeated `flush` never ended](bugs/repeated-flush-never-ends.md). |
| Before that fix | 4000 to 4069, and those three beside busy loops | All 73 passed. |
| With it | 5000 to 5199 | 199 passed. 5053 showed [a post that was not listed](bugs/returned-post-is-not-listed.md). |
| With both fixes, and `flush --wait 0` | 1000, 1009 and 1016 | All passed. |
| 775d408c | 6000 to 6199, and 5053 | All 201 passed. |
