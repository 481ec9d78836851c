# Attachments

## The problem

A file on a post must be the member's own, readable while they are offline, and gone from every disk when the post is retracted. Bodies had all
of that, with careful work on crashes, snapshots and fetches in flight. A second mechanism would have had to get each of those right again.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| The bytes inside the record | Frames carry bodies to every live reader: a 5 MiB picture to 5,000 readers is 26 GB, whether or not they look. |
| Each file an entry of its own | Retracting or hiding a post becomes several entries, and the promise is about one. |
| AT Protocol's blobs: upload, then fetch by CID | A store keyed by CID lets one member's record borrow another's private file, and needs reference counts to erase. A whole file also does not fit a client's 1 MiB message. |
| Parts that are bodies of the post | Chosen. |

## What we chose

A file is cut into parts of 60,000 bytes, and the record pins each by its hash. A part is then named as any body is, by group, owner, post and
CID. The personal server's table of records, its erasure, `#want` and `#supply`, and the shared flights between nodes took parts with no change
of format. The log knows nothing of them. The cost is 41 bytes of record for each part, so 3.6 KB at the limit of 5 MiB. That limit keeps an
edit with its parts inside one 8 MiB answer between peers, and inside one request to the local API as base64.

A node now reads one thing from a record: which parts it pins. It caches part *n* under an id that follows from the post and *n*, so a
retraction erases all 91 possible ones without the record, which may be gone. A shard with no cached part skips those look-ups. The parts have
a cache of their own, since one picture is as large as thirty thousand short posts.

Parts do not travel with the edit, where they would stand in front of other members' posts. A cache that filled only on the first read would
leave a file unavailable if its owner closed the laptop first. So the owner's server asks for its own parts once the post is saved, and the node
that answers shares them with the other replicas.

A node waits 1.5 s for an owner, which a whole file over a home line would miss every time. So a call asks for 8 parts, and the caller halves
that on a miss. One part in that time needs about 320 kbit/s; that is arithmetic, and no slow line was tested. When one was, this failed, and
[Thin uplinks](thin-uplinks.md) tells what replaced it.

## What is left out

Carriers take a post without its files, which are fetched from the owner when they are wanted. Relays
keep none. Other members' servers keep what they have shown only in memory, which leaves nothing to erase from their disks.
