# Pinned references and the erasable cache

## The problem

The log must be permanent and the same for everyone, and a member must be able to take their words back for real. Both cannot be true of the
same bytes. On top of that, a fifth of personal servers are offline at any moment, so a log of bare pointers would show a group full of holes.

## What we chose

The log holds a wrapper: owner, post, CID and size. The body travels beside replication into a cache that nothing waits for.

| Option | Why not |
|---|---|
| Bodies in the log, encrypted, with the key destroyed on retraction | The keys are then the erasable store, but one that must never be lost. Every snapshot and backup carries all bodies. |
| Bodies only on the owner's server | With a fifth offline, a page of 50 posts by different people is whole about once in 70,000 times (0.8^50). |
| Bodies in the key-value store | A delete leaves the bytes in the journal and in old tables until a compaction that we cannot time. |
| A cache keyed by CID | Two members' equal records share a CID, so one's retraction would erase the other's, and a wrapper could borrow a private text by naming its hash. |

These four were rejected by argument, not built.

The cache is append-only files with an index in memory, and an erasure overwrites in place. It holds only a post's current version, so a
retraction has one record to find. Hiding erases too: otherwise every path that builds a frame would need the post's state, and unhiding is
rare enough to pay for a fetch.

## Making erasure hold

- **Across a crash.** A restart replays only what follows the last flush. So a shard's flush first syncs that shard's erasures. The
  alternative was a sweep of the whole cache against the state at each start: millions of look-ups before the node could call itself fresh.
- **Across a snapshot.** A snapshot skips entries, and they may be retractions. Each shard has files of its own, which are simply deleted.
- **Against a fetch in flight.** The first idea was to store, then check the state, and erase again if needed. That leaves a window in which a
  crash keeps the body for good. Instead the fetcher takes a ticket (a count of erasures) before it checks the state, and the store is refused
  if that post was erased since.
- **Against damage.** A record that cannot be indexed could never be erased, so the file is cut at the first bad record.

## Wrong guesses

- We expected the index to be loaded before the first request. Reading a full cache takes seconds, so it is read in the background, and
  erasures that arrive meanwhile are remembered and applied to each file as it is read.
- "Erase by post id" looked safe, since an id fixes its author. The independent model showed otherwise: any member can get a retraction saved
  for someone else's post that is still queued. It bars nothing, but a cache that obeyed it would lose that member's body. Only a retraction
  with a place erases on a node, and clients erase by author and post.
- A body takes one hop and its entry two or three, so we assumed that the body is always first. Under a fan-out to 1,000 readers its link was
  read late, frames went out without bodies, and every reader then asked for each one, which made the link later still.
  A thread of its own for that link was not enough at 64,000 edits a second. Light loads of bodies now share Raft's link, in one packed
  message, so they cost no send or wake-up of their own. That thread's share of the worst day's profile fell from 1.8% to 0.1%.
- Every erasure wrote zeros to a file, even for a body that was still only in memory, and most retractions are of new posts. The cache now
  writes twice a second, and such a body never reaches the disk. The price is that a crash loses half a second of cached bodies, not a tenth.
