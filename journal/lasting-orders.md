# Orders that last

## The problem

Purges, suspensions and relay revocations lived only in the catalog, and a disaster takes the end of that as it does of any log. A trial purged a
post while one node was away, lost the other two disks and recovered: the text was served again. The manual said to give the orders again, which
needs an operator who remembers them, and serves the post meanwhile. Members mend their own lost edits, so they even bring a purged post back.

## Where else a record can live

| Place | Survives | Against it |
|---|---|---|
| Every node's `credentials/` | Lost data folders, and restored images of them | It goes with the machine, and may be read-only. |
| The authority's folder | All the nodes. A restore needs it anyway. | It should be kept offline, and a purge is urgent. |
| A folder of the user who gives the order | All the nodes, if that user works elsewhere | It is on the node if they do not. |
| The backup that follows the cluster | All the nodes and the operator's machine | Not every cluster has one. |
| Signed orders that relays or members hand back | Almost anything | They come only after the cluster has begun to serve. A member would learn of other groups' purges, or hold only those of their own, and a purged post's author has no wish to hand one back. |
| Require `--authority` for every order | As the authority | It breaks every script, and refuses a purge while the key is in a safe. |

We built the first four, since no one of them is always there, and each is a few lines once copies can be merged. The last two were ruled out on
paper. The tests take away all places but one, for each of the four.

## Merging

Purges and revocations only add up. Suspensions do not, and we weighed three ways to order them.

- **The catalog's count of orders** repeats after a loss, so two orders get one number.
- **Whole copies, of which the newest wins,** lose a suspension that turns up only after the new epoch has had an order of its own.
- **A turn for each group,** the epoch and then a count, has neither fault. It costs a row for each group that was ever suspended.

A seeded test gives orders across disasters, shuffles all copies, and finds that the last order stands.

The first plan also exported 0.1.0's suspensions, with a turn of zero. But a node that replays an old log passes through a suspension that
the log later lifts, and its book would have put that back. They get their turn with the next order, when the catalog is known to be current.

## Before anything is served

Putting the orders into the command that begins the epoch would cover a recovery and a restore, each in its own way. It would not cover a
survivor that serves stale reads while it waits, or images that resume by themselves. Instead the rest of a node never sees the replicated
catalog, only that with the node's book applied. A restore then just writes the book into the new credentials, and a recovery has the nodes pool
their books before the epoch begins. The catalog catches up within a second or two, and nothing waits for it.

## Keys

`recover` hands the nodes the authority's newest signing key. Nodes do not pass keys to each other until the catalog has a majority, because a
copy that lags may list a stolen node that was removed. Each replacement is also an order, so a new epoch knows which keys had been given up.

Removing a node is not an order in this sense. A survivor that missed it still needs that node's number to resume, and a restore gives the
numbers out anew. The manual says so.
