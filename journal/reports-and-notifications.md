# Reports and notifications

A community that joins from phones needs a way to tell moderators of a post, and a reason to come back. The options were weighed by argument.

## Where a report lives

A report must reach moderators and nobody else. Even the fact that someone reported must stay from the author.

| Option | Outcome |
|---|---|
| An entry in the log | Every member reads it, for good. |
| A post whose body is encrypted to the moderators | Its wrapper still shows who reported and when, and a moderator who is appointed later cannot read it. |
| Peer sync to each moderator's server | Most personal servers do not listen, and two laptops are seldom awake together. |
| A queue on the host, beside the log | The right end. It needs replicated state that is outside the state's root, with its own snapshots, backups and door. Not built. |
| A queue on the reporter's personal server | Built. It serves those who signed up on their organiser's server, and nobody else. |

The danger of the last is a report that goes nowhere while its sender feels heard. So the dialog names who will see it, and the server refuses one that nobody would. The pages and the two methods can stay when the queue moves to the host.
A ban's reason needs that same place, since the banned member must be able to read it and the log should not keep it.

## Finding what to notify

A second matcher on the feed would have had to agree with badges about longer names, code, replies, revisions, hidden posts, blocks and read marks. So the lookout is a tab that draws nothing, and asks
what a badge asks. It costs a pass over new posts for each subscribed member, which is too much for thousands of members in a very busy group. Its rest grows with its cost, so that slows notices and not pages.
In one later run, with a debug build on a busy machine, 200 subscribers in a group of 30 posts a second took the server from 1.2 to 1.3 s of CPU in 8 s. One post that mentioned them all reached each once, within 5.6 s.

Whether the member is looking needs no tracking either. A post is notified only if it is still unread after four seconds, by when an open page has stored its mark. What is owed follows from
the read marks and one stored index for each channel. So a restart or a failed push needs no queue: the lookout ends, and the next one finds the same posts.

An empty push, with the worker fetching the details, would need no encryption. But the worker would need the session's token, and a line to the server at that moment. RFC 8291 is twenty lines over `aws-lc-rs`, and is checked against the RFC's example.
