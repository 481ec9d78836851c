# Counting texts on the disks

Runs passed while the host lost texts. Readers saw only the posts of their own groups as they came, and a text that one of them missed was fetched from its owner, which hid the loss.

## How to learn what a node holds

| Option | Why not |
|---|---|
| `getBodies` to each node | A node fetches from the others, so one copy looks like three. |
| A new admin call | It takes the word of the code under test, and 981eb36 would not have it. |
| **Read the cache files** | Chosen. It needs the nodes' disks, and a second parser of ten lines. |

The log gives each live text's post and hash, and the tool hashes what it finds in the files. It does not show that a file was synced; `power` faults do that.

An eviction cannot be seen on a disk, so there the node's count is believed, but only as a bound. A node that has evicted many dead texts could hide as many lost ones behind it.
An absent owner excuses only a text that no replica has, since replicas can spread any other.

## What it found

| Workload | 981eb36: on none / on a minority / of | With mending and the owner's debt, eight seeds |
|---|---|---|
| `small/power` | 444 / 7 / 1,161 | None short |
| `small/texts` | 0 / 224 / 3,199 | None short |
| `small/crashes` | 0 / 0 / 1,340, but 173 not on all | None short |
| `worst-day` | 0 / 0 / 2,033,929, but 415,582 not on all | Not run |

With both, `storm` (1,521,704 texts), `failover` (147,557) and `short-day` (2,221,763) each ended with every text on every replica, and needed no excuse, in one run each.

The power workload had always passed. The worst day passes on 981eb36, although a fifth of its texts are one more failure from a minority, so the report gives that number too.
