# What a connected server costs while nobody looks

## The problem

`whole-network-one-machine` had not been run since summaries came. We ran it at `57cfebad`, cut to 45 s, on 16 cores: two for each node and relay, and six for the tool.
It met 3 of its 18 checks, and 136,344 edits never got a verdict. One server in ten received over 240 kB/s. Each write opened the hot group for 15 s, so nearly all its servers took every frame.

Arithmetic showed three more costs that a fortieth of the network hides. In the whole network:

- The quiet groups bring about 200,000 frames a second to their followers, and each frame was a send of its own.
- Each of 200,000 views checked eight pages against a checkpoint every half minute.
- Each relay probed each polled feed twice a second, on the link that carries the hot group's frames.

## The changes

| Change | Options that were left |
|---|---|
| **A write leaves a busy group set aside.** A post needs only the list of channels. That counts as fresh for ten seconds after a poll whose summary reached its head, as a view does. A revision asks the host for its post's version. | Fetching the core for each write would be 4,000 views a second. |
| **A quiet group rests.** Its frames leave with the answer to the next poll, in one write for all groups. A resting follower is no part of the audience, so it does not lengthen frames or slow backlog. | Summarising every group would lose offline reading. Having the client fetch by `getLog` would move the cost to the nodes. |
| **A round asks each source once:** a shard by one confirmation, and a link by one poll. A feed that this fails to confirm is probed as before, which is what finds a bad upstream. | |
| **An unwatched view checks its pages once an hour.** | |

A server with peers does not rest, since it gives them its news. It does poll now, where it used to probe each group.

The load tool's servers make the calls that a real one makes to find a post in a group that is set aside, though their edits do not wait for those. They still witness nothing.
A third of their workers' time went on checking the same signatures for thousands of servers, so each such worker now remembers the good ones.

## A tenth of the network

One run of 12,000 servers at the full rates, cut to 45 s, had writes that open nothing, resting and the rarer checks, but not the later changes. It had 18 cores, with two for each node and relay.
Every promise held, every edit and view settled, and the storm drained in 39 s. But it met only 6 of 18 checks: the nodes and the tool were full, and visible p99 was 5 s before the storm and 24 s in it.
Loading took 84 s, and the tool needs about 0.7 MB for each server. A quarter later [collapsed on separate machines](real-packets.md). `experiments/resting/tenth.toml` is the tenth, for 32 cores.

## An idle server

6,000 connected servers are in 300 private groups, behind one relay of two cores, with TLS. One group takes ten edits a second (`experiments/resting/idle.toml`). Each column is one run of a release build, and the two ran side by side on cores of their own.
The later build has all the changes above, and others' changes of that day, so none was timed by itself. The threads show which is which.

| Cores, once all groups are polled | `57cfebad` | `90305205` |
|---|---|---|
| The relay's links and feeds, where the probes were | 0.075 | 0.029 |
| Its walkers, which sent to the writers | 0.029 | 0.004 |
| Its clients' connections | 0.145 | 0.187 |
| Three nodes | 0.27 | 0.19 |
| All that for each server, in µs a second (limit 20) | 87 | 69 |
| The relay's peak memory for each, in KiB (limit 40) | 60 | 62 |
| What a server receives at p99, in bytes a second | 8,618 | 1,051 |

So both limits are still missed. The figures include what 300 feeds and ten edits a second cost with no idle server. The connections got dearer. We take that to be because answers are now spread,
so each wakes a thread; we spread them by arithmetic, since a round's answers would otherwise hold a relay's threads for about 20 ms. A poll costs the relay about 140 µs, and its profile is flat.
Only fewer polls, or answers written by the walkers, would reach the limit. There was also one ping for every five polls, which we did not trace.

With 500 groups, a release build of the real server peaked at 201 MiB (limit 200), in `experiments/small-home/groups.py`.

## Phones

The load tool can now time readers on limited links. `phones.toml` has 100, each with one channel of the hot group, on 1.6 Mbit/s and a 150 ms round trip.
We expected the storm to be the trouble, but they fell behind at once. So few readers get frames of 2 ms, and a phone with no limit received 198 kB/s in calm, which is its whole line.
By our estimate over half of that is headers and signatures. A relay cannot merge frames, since it has no key.

So more than eight readers of some channels now count as a crowd of 2,500. Frames are then 11 ms long, and the group's backlog is paced as for that crowd. The group's other readers wait up to 9 ms longer.
Letting a reader state its line's speed would be more exact, but a phone does not know it. These are single runs, cut to 35 s, with a quarter of the storm, on nodes of two cores:

| Visible p99, ms | Before the storm | In it |
|---|---|---|
| Without the rule, on 10 cores | Never; the median was 2 to 33 s | Never |
| With it, on 12 cores | 131 | 171 |

**The second row was not measured on thin lines.** We later found that the tool dropped the limit of any reader that it timed: a phone kept up with over twice what its line could carry. A test now holds that.

The rule was also a special case. Eight phones or fewer fell behind, and more lengthened every other busy group's frames. Now a relay says whether it has any reader of some channels. While a group has one, its frames are 12 ms apart and its backlog is paced.
These are single runs of [one phone](experiments/resting/one-phone.toml), with the line limited:

| Visible p99, ms | Before the storm | In it |
|---|---|---|
| The old rule | 188 | 5,931 |
| At most 4,500 entries of backlog a second | 137 | 521 |
| **At most 3,500** | 143 | 498 |
| The same, with 100 phones | 148 | 525 |

The limit is 500. With 3,500, p99 is about 150 ms in most seconds. Twice the phone was sent some 70 KB more, and took up to five seconds to work that off. It is probably the check of its pages against a checkpoint, which we did not trace.
The cost is that one such reader slows a group's backlog: this storm had drained in about 6 s, and now had not after 19.

## What failed

- At first a change to a channel had every server that had set the group aside load its core again. A storm's conflicts close channels, and in a tenth of the network nodes were asked for 1,300 views a second, which we put down to that.
  A summary now only says that the channels have changed, and the next write opens the group.
- A follower that began to rest was still waiting on its feed's bell, so one more frame woke it. The new test found that.
- Asking a resting view to be current counted as looking at it for 15 s. The test that compares a simulated server with a real one found a third more messages on returning.
