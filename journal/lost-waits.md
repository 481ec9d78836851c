# Waiting for lost edits

## The problem

After a loss some edits need one whose author is away. The personal server left them in the client, which sent each again every two seconds, and
it read them all from the disk twice a second to see which could be unchained. Three stories on a debug build showed what that cost:

| Story | Before | After |
|---|---|---|
| 20 posts queued behind 120 replies to a lost post | All 20 listed as `lost`, and saved after 47 s | None listed, saved after 2 s |
| 1,500 members of one server whose joins were lost | Back after 46 s, for 109 s of the node's CPU | 3 s, and 2.3 s |
| 1,000 stranded replies | Sent again for ever | Not sent again. Their server takes 0.2% of a core. |

The machine was shared with builds, so the times are rough.

The first came of unchaining one edit in each review, while every edit that waited was stranded by its own timer, even if it only followed another.

We took the second for the same fault, and it was not. Each frame with a housemate's join asked the host for the standing of everyone who was not
yet admitted, whatever was already under way. Those inquiries now go a round at a time.

## The options

| Option | Why not, or why |
|---|---|
| Review on each answer, and still one edit at a time | A round trip for each edit, while the rest of the chain is sent again every two seconds. Not built. |
| Unchain the whole chain at once | Posts could change order, and overtake their author's join. Not built. |
| Queue each edit for the thing that it needs (chosen) | One look-up says which edits of a chain name something missing. The others pass those, but keep behind each other. |

A queue is woken by the log, and also polled, since a member may have no right to read the log and a rejection leaves no entry. The poll asks about
the missing edit, not about those that wait. Where the host names no edit, one of the queue is sent to try.

## What failed

The seeded test of `link/waits` found two ways in which saved posts changed order: a reply to an innocent post that was itself kept back counted as
lost, and a reply to the edit just before it forgot what that was behind.

Edits that the client seals itself, and that follow one on its way, stay in the client. Parking them too would be simpler, but each would then need
a signature of its own in every storm after the first loss.
