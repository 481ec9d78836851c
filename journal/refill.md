# Getting texts back after a disaster

## The problem

A backup holds no bodies, and a recovery now drops them too. The host fetched a body only when a reader asked for it while its owner was
connected. In the story that showed this, an author came back for a minute after a restore and left again. Their ten posts were 1,500 posts deep, so
no view had asked for them, and a newcomer could not read them. With the change the newcomer gets ten of ten texts and both files that it tries.

## The options

| Option | Why it lost or won |
|---|---|
| The host goes through its logs and asks owners | It would scan every log for each owner who connects, or keep an index by owner that nothing else needs. |
| Send the saved edits again with their bodies | It needs nothing new on the host. But each edit costs a signature and a place in the replicated log, no answer says that the body was kept, and files do not travel with edits. |
| A new call that pushes bodies | It uploads what the host already has, once for each of a member's servers, and is a second way for a body to leave a personal server. |
| The owner calls `getBodies` for their own posts | Chosen. The host asks back only for what it lacks and may show, the body leaves by the usual answer to a `#want`, and the reply says what is there. |

These were weighed by reading, and only the last was built. Its price is that each record comes back down the line once, and that the node asks
every other node for each batch. Files use the call that already warms them, which sends no bytes back.

Two things had to change on the host. A fetched record stayed on the one replica that was asked, so an owner's call now shares it with the others.
And a member who has left a private group could make no call at all, though their posts stand. They may now ask for their own bodies, and are told no
number past their leaving. They can tell from the reply that a post of theirs has since been hidden, which seemed a smaller harm than a blank history.

## Pace

A fixed rate in bytes is too fast for a thin line and too slow for a server with thousands of members. A step of up to 64 posts or 32 KiB is instead
followed by a pause three times as long as it took, and at least 100 ms. A slow line or a busy host thus slows the offers by itself, and one
server never has more than one call out. This was not measured with thousands of servers returning at once.

The first plan kept only a cursor on disk. But a post can be pending, or withheld by the seal, when the cursor passes it, and a second pass would offer
everything again. So the list itself is stored, and a post leaves it when the host has it. A post that the seal withholds costs no call while it waits.
One that the host never takes, such as a hidden one, is given up after 100 offers, which takes about 15 hours online.

## Counting what is blank

The cache's size against the number of posts would have been free, but retracted and hidden posts would count as blank for ever. An exact count reads
every page, which is 780,000 for a group of 50 million posts. So `hearth cluster blank` reads about 32 evenly spaced pages of each group, and is exact for a
group of up to 2,048 posts.
