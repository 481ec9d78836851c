# What an edit costs in the store and the caches

## The problem

In profiles of the worst day, applying took 21% of the nodes' time, the texts' way to the disk about 10%, and checkpoints 4%. After a node's 20 s away, its catching up on texts took 9 to 12% more.
In `cost-storm`, once only backlog was left, applying took a third: 11.5 µs for each edit on each replica, against a floor of 2.3.

The profile is flat. No function of the rules has more than 1%, and most of their time goes to loads that miss the cache. So we looked for work that need not be done at all.

## What was removed

Shares are of all the nodes' samples. *Small* is three nodes on four shared cores, with 1,800 live edits a second in 3,000 groups. That machine was busy, so only shares and counts mean much.

| Work | Change | Measured on | Before | After |
|---|---|---|---|---|
| A reaction copied, encoded and freed a page of 64 marks, and every verdict went through a map of its own. | A hidden command keeps single marks, and a range of the verdicts that it added. | Small | 1.7% | 1.2% |
| Each text was looked up two or three times before the journal let it go, and 64 shelves were synced twice a second. | A sync covers all that came before it. Rounds are 60 ms apart for each shelf, and come early after about 8,000 texts. | Small | 1.2% | 0.3% |
| The leader read a memo that does not exist from the disk, for each command. | A reader notes that it is absent. | Small | 0.5% | 0.1% |
| Any other row that does not exist cost a block of the bottom layer. | A bottom layer of up to 262,144 rows has a filter. | Small | 0.3% | 0.0% |
| Reading one old post made its timeline page, from some 500 entries of the log. | A few posts are read from their own entries. | `worst-day`, after the kill | 5,819 samples (12%) for 552,000 texts mended | 2,602 (6%) for 539,000 |
| `jemalloc` looks a block up before it resizes it. | Blocks of up to 16 KiB are moved. | Small, twice each | 6.1% and 6.0% in the allocator | 4.7% and 4.5% |

The first three were measured together, and the nodes' samples fell from 17,706 to 16,763. The two runs of `worst-day` differ in other changes too, but the samples are those of that one function.

Three more changes have no figure of their own. A shelf's buffer starts as long as its last write. Core and member pages are summed up in postcard, where their own encoding had taken 1.5% of a calm worst day; another change made that encoding quicker in the same hour.
And applying lets go of the texts' lock after every 32 entries, since the consensus thread needs it.

Under released rules the sum of results is as it was, since upgraded replicas go on from different checkpoints. A test pins it.

## At full size

One run each of `cost-storm`, with one seed. **The second also has one beat, the new gates and the quicker CBOR,** and [a patch that gained nothing](experiments/journal-on-the-beat/README.md). So only the lower rows are mostly this page's.

| | Before | After |
|---|---|---|
| The nodes' CPU time, s | 465 | 353 |
| Drain, s | 81 | 62 |
| Applying, µs for each edit and replica, once only backlog is left | 11.5 | 8.3 |
| The same in calm | 51 | 34 |
| Copying pages and summing them up in the storm, µs for each edit and replica | 2.9 | 0.7 |
| Syncing shelves and letting texts go, the same | 1.4 | 0.65 |
| Reading memos from the disk in calm, share | 2.1% | 0.5% |

The floor is still far off.

## A mistake

At first the journal let go of texts only when a whole round of syncs had ended. On a slow disk that would have held three times as many in memory. Reading the code again showed it, and no test did. They now go every half second of a round.

## What was not done

- **Rarer checkpoints for quiet shards.** Their fixed cost is about 1.5%. But `audit` waits only ten seconds for one.
- **Deleting the hand-over of texts.** A sender could be told to try again in its place. But then a full link would make its sender upload again, and slowness must make no work. So `bodies/` is no shorter.
- **Applying on all cores.** In the storm the two apply threads of a node were busy for a quarter of their time, and a group's edits have one order anyway.
- **Syncing the journal on only two replicas of three.** It would save 1 to 2%, and make every edit wait for the slower of two disks.

## What is left

A replica that catches up still spends 6% on reading posts: it looks each up by id twice, though it has just read its entry.
A post in a cold channel makes that channel's last timeline page from the log (0.6%), as do first views (1 to 1.7%). A view reads each of its bodies with a call of its own (1.7 to 2%).
The shelf's index costs a cache miss for each text. The rest of applying is the rules' own reading of authors, verdicts and pages.
