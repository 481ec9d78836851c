# Testing the speed work

A model that wrote none of the changes read them, and tested them on real processes on crowded cores. No saved entry was lost or renumbered. It found one bug that the changes had caused.

| Commit | What ran | How much | Faults |
|---|---|---|---|
| 39483a6e | Two judged loads, on three nodes and on five | 91,279 events | 22 of nodes and relays, 45 of personal servers |
| 39483a6e | [The outside checker](../checker/README.md), seed 3 | 40,220 saved edits; all 14 checks held | 9 rounds, with two storms and a flood |
| 39483a6e | Views and texts from three nodes and three relays, with retractions, bans, purges and a private group | 7,720 replies | 19 |
| 39483a6e | Four storms through a relay, beside two hot groups on one leader | 1,202,400 saved edits. A hot lead passed in three, and in one the relay moved 43 backlogs from a crowd. | 9 kills and pauses |
| 9d6cdc5e | A judged load | 68,318 events | 8, and 18 of personal servers |
| 9d6cdc5e | Views and texts again | 10,569 replies, of which 3,082 were to jumps | 16 |
| f03620c7 | A judged load | 58,288 events | 11, and 14 of personal servers |

The threads for relays' live links, the larger share for live edits and the return to fixed apply threads had only the last run.

## The find

**In an outage, a reader behind a relay loses all texts.** All nodes are killed, and a member reads each second through a relay. After 41 to 46 seconds the view has no texts, and reading does not bring them back.
That happened in three runs of three at 9d6cdc5e. The texts stayed for the whole minute in three controls: the build from before the speed work, 39483a6e, and 9d6cdc5e with no relay.
It came with ee846f5b, which extended the limit of 26 seconds to watched views. The manual says that such a relay reports an outage and that its clients keep their texts.

The client's log shows it sent away every two seconds with "the relay lost its group server". By the code, the relay's forwarder holds the client's first offer while no link is open, reads nothing more, and then fails. So no poll gets `#cutOff`, and each connection counts as time in reach.
An unwatched view loses its texts too, as it did before the speed work. No later commit up to f03620c7 touches this code.

The relay could say `#cutOff` before it fails. But a relay that is merely cut off from a sound host would then say so too, and its clients would keep retracted texts.

[It now does say so](bugs/outage-behind-relay-drops-texts.md). In one run each, the texts then stayed for the whole minute, watched or not, and with two nodes down as well. Behind a relay that alone was cut off, a stale view still had a retracted text after 75 s.

## Complaints that were explained

| Complaint | Cause |
|---|---|
| A retraction took 13 seconds with one relay cut off. | That server knew only that relay, and the judge did not excuse it. |
| A frame repeated one entry. | The protocol allows that, and the tester's new check was wrong. |
| Seven stale reads lacked reactions that over 32 members gave. | This was known before the speed work. |
| One file could not be had, by eleven readers. | Its post was uncached, and was revised on a device that was then revoked. No other device had that version, which pins the file. The judge excuses a revoked device only if it made the first version. |

## Changed tests

Both were only read, and both are at least as strict as before. The test of hung attachments (7d3638e1) makes the same assertions, once the node itself reports the hang. It could fail by chance if both peers miss the half second in which `/serving` asks them.
The test of false heads (ee846f5b) keeps every lie and assertion, and its relay now also answers a jump with an old view.

## Leads

- Behind a relay that is cut off from a sound host, an unwatched view kept a retracted text for 31 to 37 seconds, also before the speed work. The limit is 26. A first report of an outage may have set the count back.
- Beside two hot groups, a relay's 170 senders stayed on one node for 20 seconds. When that node failed, nearly all went to one other.
- Nobody tried a personal server that is slow enough to jump after 20 seconds.
- No run had a disaster, a power cut, a slow disk or a wrong clock.
