# A storm's wasted work: rounds, turns and lost words

## The problem

While a storm's first views last, a node holds a live edit for 20 ms on average. It is 13 ms with only backlog, and 7 in calm. `storm.toml` had also become slower and larger than in 981eb36. [Profiles](storm-cost.md) are flat,
so this time we read the counts of each second, looking for work that need not be done at all.

## What the counts showed

Each figure is from one run, built without LTO, on a busy machine. Counts are comparable between such runs, and times are not.

| Waste | Cause | Change | Before | After |
|---|---|---|---|---|
| A round of Raft for nearly every view | A view was confirmed after its wait in line. But any round that began since it *arrived* will do. | One round serves the views that were waiting, for 150 ms. | Not counted; at most one for each view | 1,100 rounds a second beyond the calm's, for 6,000 views |
| Owners asked about texts that they had been told were safe | In a storm, verdicts are held back until they can leave together, so they often left with `#paid`. The client took that word before its caller had seen the verdicts and noted the debts. | The word counts when its event is taken. | 97,579 texts in `storm.toml` | 6 |
| Turns of backlog came in bursts | A gate let senders in until a pile was ripe. Their edits come a round trip later, so it let in hundreds. | Turns are 12 µs apart for each edit that they usually bring. | 0 to 422 turns a second, by spans of 3 to 5 s | 169 to 229 while live edits went on |
| A view's buffers grew in steps, and each body had a lock and a buffer | | One buffer is used again for encoding, and bodies are read together. | 550 µs a view on the reading threads, with LTO | 450 without LTO, with `jemalloc` and the first row |

We had blamed the second row on slow syncs. The limit of 150 ms is for a [full network](full-network.md), where rounds that stop coming are the first thing to hold views back.

## Pinning a node's threads gained nothing clear

In the storm, a node's cores were between 3 and 30% idle, while its threads waited about twice as long as they ran. So [a script](experiments/cost/pin.py) changed their places every 2 s, in one full-size run.

| Places | A node's mean hold on a live edit, ms |
|---|---|
| Anywhere | 21.6, 19.6 |
| Consensus and the log on one core, applying on another, sockets and gates on two | 23.8, 16.8 |
| Reads and flushing on one core, and the rest on three | 18.2 |

The hold fell over those seconds anyway.

## Not built

- **Building a view once for all who ask.** A reply with bodies may be at most 100 ms old. By arithmetic, only the hot group's views are asked for twice in that time.
- **A cache of each channel's newest bodies** would hit two times in three, and save about a sixth of a view. It would be one more place that holds a retracted text.
- **A standby connection** would double the connections of every writer, to save 80 ms once.
