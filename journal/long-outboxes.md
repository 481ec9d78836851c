# Long outboxes

An outbox may hold a million edits. Two stories showed that 160,000 short posts [stalled their server](bugs/wide-outbox-stalls-its-server.md), and that 7,000 long ones [took its memory](bugs/long-outbox-outgrows-memory.md).
The rule that we wanted: a verdict costs no more than the edits that it frees, and texts are read from the disk as they are sent.

## Posts in a stale view

A stale view may not show that a channel has become slow, so a post must keep behind the last one to its channel. It was held back for that, and the verdict that freed it called for a new plan of the whole outbox.

| Option | Outcome |
|---|---|
| Free only the held edits at a verdict. | Not built. A plan is one pass with state, so it cannot be patched in the middle. And 160,000 round trips of 40 ms would still take nearly two hours. |
| Chain each staged post to the one that was staged before it. | Not built. It does nothing for an outbox that is stored already, or that comes from two devices. |
| Send the post at once, with the one before as a condition. | Chosen. The host keeps the order. In the client's test, 640 posts took 601 runs before, and take at most 8 now. |

One hold stays: a live post waits here for a post of the backlog. That wait can be minutes in a storm, and sending the text again every two seconds would only add to it. It costs one plan, however many posts are held.

## Texts

| Option | Outcome |
|---|---|
| Push only a window of edits to the client. | Not built. Edits that wait for something lost would fill the window, and those that may pass them would never be pushed. |
| Send edits bare, and let the host ask for their texts. | Not built. Readers would see blank posts, and a bare revision erases the version before it. |
| Let the client borrow texts from its caller. | Chosen. |

A queue whose next edit has no text asks for up to 512 KiB, and stands aside until that is lent. A text leaves memory with its run. At most 32 queues have a loan, and a further one takes the oldest loan that has arrived. So no queue that is stuck can keep another from the disk.

A new text stays in memory if its size times the number of pending edits is at most 4 MiB. That needs no count of bytes, which every way out of the outbox would have had to keep. A short outbox behaves as before, and a million pending edits hold under 48 MiB of texts.

## Measured

These are single runs of the stories, on a build for tests and a crowded machine.

| Story | Before | Now |
|---|---|---|
| 160,000 posts from sixteen writers | One saved in about twenty seconds, and no retraction stored | All saved after 37 s, and a retraction stored in under 0.1 s |
| 10,000 posts of 60 kB in 512 MiB | Killed after about 7,000, and at each start | Never killed |

We had guessed that the plans were all that held up the retraction. Once they were cheap, it [waited for the disk](bugs/retraction-waits-for-a-drain.md) instead.
