# A relay that lags sheds readers

## The problem

[On separate machines](real-packets.md), two of 16 relays lost half of their time to their hosts. Readers were dealt evenly and stayed, so an eighth of them set the p99.
Readers should leave such a relay, with no gap in their log, and not all at once. They should stay put when every relay is as busy, since slowness must make no work.

## The options

| Who decides | Verdict |
|---|---|
| The relay alone, by saying `#slow` past some delay | On the worst day every relay is past any useful threshold, so they would swap readers for ever. Not built. |
| The nodes, which hear every relay's audience | Relays of one group read from different nodes, so the nodes would have to pool the figures. And a client may not know the relay that has room. Not built. |
| **The client, by comparing two relays' own words** | Relays need not know each other, and it works behind one name for several. It costs a wasted handshake when the other is no better. Chosen. |

A relay says `#lagging` with its lag, and every relay that is ready states its own in `#hello`. The client greets one other at random, and moves only if that one's lag, with a third and 5 ms added, is less.
It keeps the old connection until then, and goes on from its own number. Released clients ignore the new message, where they would have obeyed `#slow` blindly.

A relay tells four readers a second, and two more for each who leaves. At most a third of the probes are answered so, which is about a tenth of the readers in a second.

## What lag is

It is sampled four times a second, and averaged over five samples. A sample has two parts.

- **The longest wait for a walker,** by the wall's clock. The walkers' own round goes by processor time, which does not show a core that was taken away.
- **The median reader's lateness,** from the probes. That shows a full network, and ignores a few slow lines.

A relay whose upstream is slow does not see that in either part.

## What it gained

Four relays of one core each served 2,500 readers of 2,000 edits a second, and 1,000 of quiet groups, with a 40 ms round trip. From the third second a busy loop shared one relay's core.
[The script](experiments/shedding/shared-core.py) ran once with the rule and once without, on 14 cores of a busy machine.

| Visible p99 of each second, ms | Before the loop | Seconds 3 to 8 | Seconds 9 to 21: median, and range |
|---|---|---|---|
| Nobody moves | 94 and 108 | 114 to 153 | 116 (98 to 164) |
| **Readers are shed** | 74 and 75 | 133, 111, 97, 98, 86, 91 | 82 (73 to 177) |

The first run was already slower before the loop, so the gain is less sure than the fall within the second run. There 536 readers moved in ten seconds, at most 100 in one. After that, about 15 were told each second, and two moved in eight.
Every promise held, which includes each reader's order. The second with 177 ms was not traced.

**Equal relays are not always left alone.** In one of two worst days on two equal relays, 300 readers moved within three seconds, for a cause that we did not find. In the other, about 25 moved in all.
The rule has not been timed on a network that is full.
