# Credit: one scheduler for a node's cores

## The problem

The whole network collapsed under its storm, and two things in admission kept it down. Lateness made more sends, which [a bug's page](bugs/late-edits-were-sent-again.md) lists.
And nothing divided the cores. Reads had no greatest share, only a low priority and a rest after each view. So they had no least share either: a node's reading threads ran for 1.5 s and waited for 180.
Backlog's least share was 1,000 edits a second for each core, at which the worst day's storm takes 200 s.

## The design

`hearth-credit` keeps an account of processor time for each class. An account fills at the class's least share, or at what it can buy with idle time, whichever is more. The price rises with the lateness of live edits.
That is [the rule that backlog had](classes.md), for every class. Reads are charged the time that their thread really took. It replaces `spare.rs`, and the rests after views and handshakes.

We did not take CockroachDB's controller, which moves a share up and down until a delay meets its target. [The one budget](one-budget.md) was of that kind. Where live edits are late for a reason that backlog does not cause,
such as a host that steals, it sinks to its floor and stays there.

## In the simulator

`hearth-sim/src/storm.rs` runs the real scheduler in a model of one node of four cores. A beat costs 2.5 ms, a live edit 0.5, an edit of backlog 0.074 and a view 0.45, after profiles of `worst-day`.
**It is a model.** It has no clients, window, lobby or pace, so it tests the scheduler's rule and not a node.

It showed at once that the old rule swings: a good moment lets in all that was saved up, which makes the next moment bad. Each cell has a live edit's p99 in ms, and the drain in s.

| Change, each by itself | Own cores | Beside a flood of reads | 60% of the cores | Both |
|---|---|---|---|---|
| None of the next three | 28; 31 | 24; 50 | 171; 55 | 440; 100 |
| Without the least share that grows | 28; 31 | 25; 46 | 171; 55 | 430; 107 |
| Backlog saves up 100 edits a core, and not 400 | 22; 31 | 24; 47 | 78; 55 | 272; 87 |
| Lateness falls eight times as slowly as it rises | 19; 30 | 15; 52 | 131; 59 | 422; 101 |
| **Less saved for every class, and a fall four times as slow** | 14; 30 | 16; 52 | 55; 59 | 143; 87 |

In 12 kinds of machine and load, twice and four times the storm keep over 80% of the best rate of verdicts. With four times the storm, the last queued retraction has its verdict after 12 to 21 s.

## On real nodes

[The workload](experiments/credit/small-storm.toml) has 500 returning servers, 225,000 queued edits, 460 live ones a second and a killed leader. All three nodes shared **one** core, and the relay and the tool had three.
Each row is one run, in this order, with under 3% stolen. Builds ran on the same cores, at a load of over 100, and the tool lagged. **Two runs of one build differ five times in the p99, so that column shows nothing.**

| Build | Edits sent for each verdict | Hot verdict p99, s | Returning servers' views, median, s | Drain, s |
|---|---|---|---|---|
| Edits are kept, with no scheduler | 1.08 | 4.7 | 14 | 62 |
| **The scheduler** | 1.07 | 0.7 | 1.7 | 55 |
| It, and [backlog's window ignores lateness](experiments/credit/backlog-window-ignores-lateness.patch) | 1.10 | 3.3 | 24 | 56 |
| It, with four times as much saved up and the quick fall | 1.09 | 2.3 | 6.1 | 53 |
| Edits are kept, with no scheduler | 1.08 | 1.4 | 21 | 56 |
| **The scheduler** | 1.10 | 3.6 | 11 | 57 |
| It, without the least share that grows | 1.07 | 0.8 | 2.6 | 59 |

Only views gained clearly. The last run but one, the last and the first each left some views unsettled at the end. Most of the edits that are sent twice are told to wait for another edit.

With the three nodes on two cores and a busy loop on each core, one run gave every edit its verdict and drained in 34 s. It sent 1.13 edits for each verdict, and the hot p99 was 3.3 s.

With a slightly different workload, the release before left 27,103 edits without a verdict, and proposed 1.8 for each. This build, with relays that answer, left none and proposed 1.07. We did not separate the two changes.

**The reading threads' priority undid their least share.** At a nice value of 10 they waited for credit only 14 times in a run, since the system hardly ran them. The median view took 5.8 s at 10, 8.2 at 4 and 1.5 at 0, in one run each.
We chose 5, which [did no harm at full size](classes.md#the-nodes). At 0, the reads' work that is not charged would compete with live edits as an equal.

## What is left

[The next page](two-gates.md) measured the scheduler at full size, and charged repairs and proofs in full. The rest of this list stands.

- **At full size it [showed no clear gain](half-network.md#the-journal-of-texts-and-then-the-scheduler).** The slow fall holds backlog back more than before, and the growing share lets in more after 10 s. Time each by itself on `worst-day`: `SLOWER_FALL` and `AGED_SHARES`.
- **Only work on the workers' threads is charged.** Sockets, decoding, awaited handshakes and frames are not, and they are the largest part of a node. A relay's link could be charged for the time that reading it takes.
- **Relays get no credit from the scheduler.** Their calls are bounded by the fixed lines of `upstream/calling.rs`, and their backlog by `relay/forward/line.rs` and the node's lobby, whose turns the scheduler grants. Live edits need no credit.
  A read that has waited 10 s is still refused.
- **The lobby, the window, `strain.rs` and `turns.rs` stay.** The one trial of a weaker window gained nothing, and leaders then had no room for 1,587 edits. We had no thin network to try the others on.
- A relay still moves its clients' runs to another node when theirs has been silent for 0.3 to 2.4 s.
