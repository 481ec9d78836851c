# Checking the last changes for overload

A model that wrote none of them read the changes to [full relays](full-relays.md), to [a relay's writers](bugs/live-edits-wait-in-a-relays-line.md), to [a node's lines](bugs/retractions-stand-in-line-with-a-storm.md) and to [the lagging pile](lagging-pile.md).
It had a quarter of an hour, and put them under no load. **Every verdict here comes from reading.** It found no loss, wrong answer, deadlock or unbounded memory.

| Question | Verdict |
|---|---|
| Can the rule of 26 s drop a member's own or only copy of a text? | No. It empties the view's cache of texts and ends the search index. Members' records and the cargo for peers are kept elsewhere. |
| Can a walker write to a descriptor that a moving connection has closed? | No. The descriptor changes only in a read, which first ends the shortcut under the same lock. |
| Does a move lose a message or a wake-up? | No. A message is handed on before the move, and each turn writes after it reads. |
| Does a stop hang on a connection that has moved? | No. Its task is cancelled, and the one that waits for it then ends. |
| Does the lagging pile starve the others? | No. It is charged only after their first turn, and has a window of its own. |
| Do old frames' messages add up? | No. Each keeps one. |

## What it found

- **A relay that is stopped while its writers pass a long line may abort.** A connection takes its timers along to the writers' threads. The threads that own those timers end first, and Tokio panics if such a timer is then polled. A relay stores nothing, so only its exit status is wrong. This was not reproduced.
- A node also ends its clients' threads before those that connections move to. We first took that for the same bug, but found no timer that makes the move there.
- **Some real outages now cost the texts of unwatched groups,** as [the fix](bugs/starved-relay-keeps-text-alive.md#the-third-fix) says. The commonest is a host that is down behind a relay that is up. The known issues did not list it.

## The changed tests

| Test | At least as strict? |
|---|---|
| The server tests' `Reader` | **No.** It passed over every `#cutOff`, which now makes a client keep texts that may be retracted. It now does so only after a poll of its own has left a group unconfirmed. It still passes over `#slow`, which a node on a busy machine may rightly say. |
| `a_sound_host_reports_no_outage_and_sends_nobody_away` | It is new, and demands that a lone node and its relay say neither. It passed nine times of nine, and was not tried against a planted bug. |
| `texts_outlast_an_outage_a_dead_line_and_time_offline` | Yes, for the new rule. It keeps three cases, and another test demands the opposite of the one that it lost. |
| The client's mock world | Yes. A test of real servers backs what it now says. |
| The checker's guarded copies, `mirror.rs` and `polls.rs` | Yes. Each excuses less than it did. |
| The test of pairs | Yes. Its earlier lots are drawn again beside the new ones. A phrase is given only to a device that asks, and whose member has no server with the root key. |
| `second-restore-keeps-group-private` | It fails if its set-up does, and a member must read the post that a stranger cannot. The story that it replaces is not in the repository, so the two were not compared. |
