# A network that nobody watches

[A quarter of the network collapsed](real-packets.md#a-quarter-of-the-network-at-8afa47d4) before its storm. This page has the causes, and the rule that removed each.

## A write is no look

A write counted as 15 s of looking, so a member who kept writing kept a busy group open. Now a write asks only for what it lacks. If a summary has said that the channels have changed,
that is the signed core, and the group stays aside. The write goes on only once the core is as new as that change and a poll is as recent as a fresh view, so a name cannot lead to an older channel than a view would allow.
A revision whose lookup is late no longer opens the group either.

In [the run that showed the latch](experiments/resting/closed-channel.toml) the host now sends under 0.03 Gbit/s after the change of channels, for 0.09 to 0.13.
Commands that must read the group still count as looking: changes to its settings, and a post to a channel that seems closed or unknown.

The load tool had a third way to open the group. It asked for a confirmed view at first, which delayed setting the group aside until warming had begun, and warming then opened it.
So every server fetched the hot group's whole view while loading. We found that by reading, after a quarter of the network had kept that group's leader full for 150 s.

## Lateness made work

[`late.toml`](experiments/resting/late.toml) has 6,000 idle servers on two relays, with one core for each node and relay. A majority is paused for 9 s, and later a relay runs only a tenth of the time for 12 s. We found these loops:

| Loop | Now |
|---|---|
| A group that a poll had not confirmed for 7 s probed, pinged after 80 ms and dialled after 100 more, as if a member waited. Each move followed every group again. | It does nothing until it is *overdue*, after 17 to 22 s. That doubles, up to 64 s, with each move that does not help. |
| Frames that had waited for a poll came in a burst. That looked like a steady stream which had stopped, so it brought a ping, and under load a dial. | They count as no stream. These were the pings that [an earlier page](resting.md) did not trace. |
| Signed summaries, sweeps and payments were awaited like a member's call. | They are awaited like backlog, and such a client dials patiently. |
| A new poll replaced a late one, and rounds overlapped. | Each waits for the last. |
| A relay probed every feed when its own poll took 0.7 s, and an unconfirmed group stopped resting. | It waits, and the group rests on. A feed's own probe after 8 s still finds a bad upstream. |
| A poll that was a second late found its frames gone, and read the log. | A small buffer keeps them for 30 s while anyone rests. |

These are one run each on eight cores, with all the changes together. The later run also has the lighter tool.

| For each second | `727d882f` | `75367190` |
|---|---|---|
| Pings in calm | 612 | 195 |
| With no majority: repeated probes, and dials | 5,036 and 2,112 | 3 and 378 |
| New connections in the six seconds after that | 792 | 15 |
| With the slow relay: probes, and dials | 2,156 and 209 | 51 and 17 |
| The worst second's verdict p99 then, ms | 9,706 | 469 |

What was left with no majority came from about 500 writers and holders of uncached bodies, who went from relay to relay.

We first meant a stale group to ping, so that a server could say that it is cut off. The baseline showed why not: with no majority every server says so, and every client would keep moving.

**A review found that the rule for writes and this patience together gave a wrong answer.** It froze a personal server's relay, gave a channel's name to a new one, and posted by that name ten seconds later.
The group was not yet overdue, so the post waited its three seconds in vain, and went to the old channel in two runs of three. A write that waits for a stale group is now owed progress, as an edit is.
The post then took 0.3 s, and was right in three of three.

## Two cores of every node were checking old views

Nodes' threads for clients were busy even with no traffic. A flat profile showed hashing and the log's blocks, and we wrongly blamed `getLog`. Call graphs showed `has_root`, at 37% of those threads in calm and 51% in the storm.
A client shows its newest signed header when it connects. For a group that is set aside that is an old view's, whose root took up to 65,536 entries to compute.

The trees on the way are now kept, one for every 128 entries. Filing them by group and epoch was left: a replica that is rebuilt from others that were put back would then vouch for a lost log.
They are filed under the hash of the head's subtrees that cover them. Storing more of the tree on disk would also work, but changes the format.
Proofs for which no write waits also go one at a time. That is by arithmetic, and was not timed: a lost node's 32,000 guests show about 100,000.

## A storm's backlog went to every member

In a tenth of the network one server in ten received over 14.7 kB/s, where the limit is 3. A storm puts 1 to 6 MB into each of the largest quiet groups, which does not fill a bucket of 8 MiB.
By arithmetic the whole network's relays would send 300 GB of it.

| Option | Why it was kept or left |
|---|---|
| A smaller bucket for all | Left, [as before](attention.md#when-a-group-is-busy). One member's backlog would wipe a small group's offline history. |
| Keep the view, and take the backlog at the budget's pace | Left for want of time, though it loses nothing. Summaries would have to name every withdrawal. |
| **A large group is busy after 1,000 entries past the budget, or 500,000 divided by its members** | Kept. A lower bound would come nearer the limit, but opening the group again costs the nodes a view of about 250 kB. |

A resting group gets seconds of frames at once, so the server now lists such a head one poll before it sends the frames. The summaries go on from the follow's judgment of access, or the whole network would make about 150,000 calls as the storm began.
A review found a leak in the first version of that, before it landed: terms with a malformed pass inherited the judgment but named no member, so no ban concerned them.

The price is that such a group cannot be read offline until it has been calm for nine minutes or more.

## The load tool

Most of a simulated server's 0.7 MB was, by our arithmetic, pages and bodies that its neighbours held too. Now it drops bodies once they are checked, and its pages give way to equal ones in its worker.
Remembering each page's successor would spare the copy too, but then only one server would apply each entry, and a drift could hide. Before time 0 a server that is not timed begins from a neighbour's view, as a real one would from its disk.

A worker with 7,500 servers peaked at 250 kB for each, in a storm. A tenth of the network loads in 31 s on 32 cores, and a quarter in 52 s on 20. We first reported 158 kB, which was only the memory that each worker touches in advance.
Its time is not much less: that worker was two-thirds busy in calm and full in the storm, with a flat profile. So idle servers' frames now wait in a lane, behind live edits.

## The whole network found three more loops

At `8a2e0c26`, before the rule for floods, the whole network ran on separate machines. It was late in calm, collapsed in the storm, and never recovered. Its counts showed these:

| Loop | Now |
|---|---|
| Frames came without their texts, and every resting member probed and asked for each: 177,000 bodies a second. | A resting group never probes for a body, and asks at most every 30 to 60 s. A look asks at once. |
| All 96,000 servers became overdue, and 4,400 a second changed relay, though the nodes were the trouble. We had worked this figure out, and wrongly hoped that doubling would end it. | An overdue client leaves a server that is silent or says that it cannot serve. It leaves any other only after 37 to 160 s. |
| Relays passed on up to 36,000 calls a second. Those waited in the nodes until they were stale or refused, and were then tried on the next node. | A relay has at most 256 quick calls upstream. The rest wait there for 5 s, and are then told that it is busy. |

So a server that withholds news without saying why can now keep an unwatched view stale for nearly three minutes, where it had seven seconds. The view says that it is stale. The number 256 is by arithmetic, and was not tuned.

## Where it stands

Every run was made once, on a machine that others were using. The whole network has not been run here with the last three rules, and the rule for floods was never timed by itself.

| Run | Figure | Limit |
|---|---|---|
| A tenth, on 32 cores, before the fix of `has_root` | 13 of 18 checks; visible p99 70, 229 and 91 ms | 125 |
| `whole-network-one-machine`, on 22 cores, of which the tool had four and lagged throughout | 9 of 18; 131, 629 and 133 ms; 9.6 kB/s at p90 | 3 kB/s |
| A quarter with few readers, on 20 cores, before the last three rules. The tool was full from the storm on. | 2 of 18; 23 s in the storm; 8.7 kB/s, with the backlog undrained | |
| The host's CPU for 6,000 idle servers, divided among them | 44 µs a second | 20 |
| The same, less what 600 cost | 17 µs a second | |
| Their peak memory at the relay: divided, and less what 600 take | 51 and 42 KiB; the nodes add 22 | 40 |
| A real server with 500 groups | 186 MiB; 191 and 200 with the earlier allocator | 200 |
| [A real server in a group of 4,000 posts a second](experiments/small-home/hot.py), with no retractions to witness | 36 B/s, 0.1% of a core, under 1 kB/s written | 3 kB/s, 1%, 50 kB/s |
| A tab opening that group, on loopback | 39 ms; 560 in a later run, whose writers reached only 673 posts a second | 100 |

What we would do next, by expected gain:

1. **Fewer calls at the nodes.** In calm most of the 5,000 a second are two lookups for each reaction to a group that is set aside. A stored verdict has the post's place and owner, so one call would do.
   Each follow costs another, for its access. A relay sends them all to one node, so with two relays the third node took none.
2. **Longer frames for those who rest.** They get a signed frame for each entry, which is much of the relays' and the tool's time in a storm. Taking backlog at the budget's pace is the only way that we see to the limit of 3 kB/s.
3. **Writers and holders with no majority anywhere** still made 370 connections a second in `late.toml`, and relays moved their guests 1,300 times a second.
