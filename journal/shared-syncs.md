# One member's writes, and the other slow calls of a personal server

## Writes

One member's posts through the local API reached 143 to 197 a second, with one connection or 64 (`experiments/small-home/writes.py`). The database already
lets writes share a commit. But a member kept their *turn* until the edit was synced, since the next edit may build on it. A sync takes 0.35 ms on that disk and a commit needs
four, so one connection cannot pass about 700 a second.

| Option | Why it lost or won |
|---|---|
| Release the turn before the sync | The next draft would not see the last, so both would follow the same edit. Their order would then need conditions, which carriers cannot take. |
| Also give the edit its place in the client's order first | Tasks wake in any order after the sync, so edits would be queued out of their chain's order. |
| A queue of posts with one leader | A post could pass an earlier edit of another kind. |
| Stage the edit, and queue for the turn again | Chosen. The lock is fair, so all who were waiting stage theirs first, and the next holder stores them all, in order. |

The first three lost on paper. If a shared commit fails, each edit is signed anew and tried alone, so one that passes a member's quota fails no other. A repeat of the request can take its turn before that, so the second try looks for one first. Only posts without
files and reactions are staged. The other edits read the member's earlier ones from the disk.

Two things were left after that. Each post looked up its channel on the database's thread, which was often syncing verdicts, so it now takes the channel from a staged post with the same name.
And a single writer's commits took turns with those of its verdicts. Verdicts that no request waits for now gather for 20 ms.

Posts a second, in one run each of three seconds, on three cores that also ran the node and the Python clients:

| Connections | Before | Staged |
|---|---|---|
| 1 | 143 | 222 |
| 4 | 189 | 614 |
| 16 | 177 | 1,079 |
| 64 | 197 | 1,874 |

Other runs of the staged build gave 155 and 172 with one connection, and 1,430 and 1,535 with 64, under a profiler. At 64 the clients took half of the CPU.
The two later changes have not been timed. They follow from the count of syncs.

## Three calls whose cost followed the wrong thing

| Call | Cause | Change | Before | After |
|---|---|---|---|---|
| A read with 20,000 posts queued | It loaded every pending post | It walks back from the newest, until it has the page | Not run | 1 MiB |
| An open search, with 8 MB of Russian records | Each rendering searched again | The tab keeps places and ids until the view or the records change | 57% of a core | 3% |
| A post from a phone, through a laptop with 400 groups that is 100 ms from the host | After two seconds, the sync asked the host about one group at a time | It asks about the next 64 together | 22 to over 40 s | 1.9 to 3.0 s |

A sync still goes through every shared group. Comparing one digest first would need a new message between peers.

## Every interface, small and large

`experiments/small-home/interfaces.py` times 35 calls, commands and pages for a new member, and again once they have 50,000 posts and 300 groups. The median of five, in ms:

| | New member | Large |
|---|---|---|
| A search that finds nothing | 9 | 242 |
| A search for a word | 10 | 105 |
| `list-outbox` of the pending edits, of which there are none | 1.4 | 37 |
| `hearth outbox`, which prints all 50,000 | 9 | 848 |
| One page of an export | 1.3 | 58 |
| `status` and `list-groups` | 2 | 7 to 8 |
| The 28 others | 1 to 14 | 1 to 17 |

The outbox and the export cost what they print. The list by status read every saved edit, and now has an index. A search folded each text whole. It now only lowers
ASCII text, and folds any other word once for each search. Neither fix has been timed.
