# Leaving a silent machine sooner

## The problem

A node that went silent cost the slowest edit 1.7 s and readers 3.5 s, and a silent relay 4 s. Raft waited a second, a client's dial 0.7 s and a relay 3 s, and a stopped feed was owed nothing until its next probe.
Shorter timers feed a collapse, so they came after the back-off and the budget.

## What we built

| Who waits | Before | Now |
|---|---|---|
| A follower, for its leader's node | 1 s | 250 ms, doubled by each gap that comes close |
| A client, for an answer | 0.3 s, a ping, and 0.5 s | 80 ms, a ping, and 100 ms, each beyond a round trip |
| A reader, for frames that came steadily | The next probe | Four of their usual gaps, then a ping |
| A relay, for its upstream | 3 s | It looks at another early, and moves only if that answers first |
| Anyone, for a node that runs in fits | Nothing | The node notices its own freezes, passes on its shards and says `#slow` |

A suspicion costs little, because nobody leaves until another server has answered, and Raft's pre-vote fails unless a majority misses the leader too. For a crawling node we first thought of judging its
progress from outside. But a crawling node looks like a busy one, and only it can tell that it was not running.

## Measured

This is `lost-machines` at a quarter of its traffic, on nodes of one core. One run each, on one machine.

| ms | With quick suspicion | Without |
|---|---|---|
| Slowest edit | 1,157 | 1,343 |
| Slowest to be visible while a node is silent | 1,208 | 3,234 |
| The same for a relay | 885 | 4,440 |
| Visible p90 while the leader crawls | 86 | 502 |

In 17 more runs, the p99 of the second in which a node went silent was usually 500 to 650 ms. But the slowest edit took 577 to 3,845 ms, and 2,115 at the median.

- **A wrong guess:** that the rules for a full network caused that tail. Those runs had each of the two on and off, and the tail was in all four kinds.
- **One lucky run** had passed with 682 ms, and we believed it for an hour.
- **A second wrong guess:** that members who seldom write remembered the patience of an earlier slow spell. We made idle time count as calm, and six runs gave 1,046 to 2,213 ms. We took it out again.
- The tail came in steps of 650 ms, which is what an upload adds to the patience. Any post of 2.5 KB counted as one. But a ping goes *before* such a post, and if that is unanswered the upload is no excuse.
  With that, three runs gave 638, 696 and 3,167 ms. We did not find the cause of the last, which was a single second's slowest edit.
