# One door for bodies and private facts

## The problem

Six places in a node decided whether a body could leave: frames, `getBodies`, `getPosts`, `getView`, `getParts` and the answer to another node.
Each put the conditions together in its own way, from three helpers. One took the hidden authors from the core and seldom looked at a post's mark,
one relied on its caller to "have just read the posts' state", and the operator's orders were asked in three of them. Access was judged in three
places around those. The seal needed one more condition in all six, and a place that was missed would have failed open.

## The options

| Option | Why it lost or won |
|---|---|
| One function that all six call | The smallest change, but nothing makes a seventh place call it. |
| A body type that only the door makes, inside the wire types | Replies and frames are shared with clients, who must build and decode them. The constructor would have been public, or every wire type generic. |
| Judge each reader's frame as it is sent | Always current, but a frame would no longer be encoded once for a crowd, and a relay has no state to judge by. |
| Build replies and frames without bodies, and have the door return a wrapper that encoders take | Chosen. The code that builds a reply has no handle on the cache, and the cache is lent only to a door. |

These were weighed by reading, and only the last was built. The seal then took one condition in `door/rule.rs` and one case in `door/withdrawal.rs`.

A reply that waits for a search used to be patched afterwards, in three ways for three calls. Now it is thrown away and made again with what was
fetched, so one pass judges the posts and then the asker. A `getBodies` or `getParts` that finds everything at hand takes one turn at the disk,
where it took three or five.

## The feed

A post's state is dearer to read than its body, so a frame at the head of a feed never read it: the cache changes with the log, and a body that is
there belongs to a post that stands. A rule that took a wrapper and a mark would have cost that read for every post. So the rule takes a version,
which an entry can describe as well as a page can, and reads only the group's core and the operator's orders. The door reads the state only for
the bodies that it did before: those still in transit, and those in a frame that does not lead its feed.

For each frame there is one more allocation, and for each reader one comparison. That is by reading; the two builds were not timed against each other.

The reason for a refusal has one use so far. A feed waits up to 30 ms for a body that is not at hand, and it used to wait as long for one that was
withheld and could never come.

## What the types do not prove

- A relay cannot judge, so what comes from its upstream counts as cleared. Only `door/upstream.rs` can say so, and it makes the calls itself.
- The wire types are public, so new code could still encode a message of its own. It would have no body to put in it.
- On a personal server the door is a function, `view_for`, and the client behind it can be reached in other ways. Every such use was read. Two
  left the check to their callers, and one caller read display names after a wait without checking again. Both now take the reader and ask the door.

## Bodies that must not stay

Three faults had one cause: the cache trusted that every retraction would reach it.

**A recovery** can lose a retraction that the surviving cache never saw. Dropping only the shards that lost entries would spare the rest, but
nobody knows which did: that is what the lost disks held. So the cache names its epoch and is emptied at the next. Requests between nodes and between
peers name theirs too, or a holder that had not yet heard of the epoch would hand the text back.

**A removed node** stopped as soon as it heard of its removal, in a race with the thread that overwrote its last shard's files. Erasing on the way
out closes that race, but not a crash between the two. So the cluster asks first, and removes a running node only when it has answered. Erasing
on the way out remains for a node that was away. `drain` asks too, since an operator stops a drained node at once and removes it later.

**`uncacheable`** in a record was believed only by readers, and nodes and carriers went by a flag beside it. The record is now searched wherever a body
comes in, and its parts inherit the answer. A copy that an earlier release cached stays until its post is retracted or the room is needed, but is
marked as uncached when it is served.
