# Simulated personal servers that run the real one's code

The load tool's personal servers only wrote. A real one also follows every group of its members, so the workloads had about 7,000
subscriptions where the network that they describe has 370,000. All figures here are from debug builds on a busy machine.

## What is shared

| Option | Why it was kept or left |
|---|---|
| Run `hearth home` itself, many times | Left. One takes a third of a core and 30 MB/s of disk in the hot group. |
| Run its `Link` on a database in memory | Left. `Link` is tied to the store, the web app and the peers. |
| Move the decisions into `hearth_client::home`, and call them from both | Kept. |

Only the last was built. The module says whose pass is used, what is followed and warmed, what each event calls for, and what inquiries and sweeps
ask. Each side still has its own loop around it, since one waits for a disk and the other has none. The comparison below guards those loops.

Reading the real server showed traffic that we had not counted. It asks for each member's own row in every private group whose view begins anew, and after
a jump it has the host search the log for each member's posts. It checks eight pages of each active group about every 20 s.

## The comparison

One real and one simulated server are in the same 16 groups, half of them private, each behind a tap. Each pair is towards the host and from it.
This is one of three runs. The largest difference in any of them was 11%, in the probes of the idle phase.

| Phase | Server | Bytes | Messages | Connections |
|---|---|---|---|---|
| Idle for 18 s | real | 6,710 / 8,422 | 110 / 114 | 0 |
| | simulated | 6,222 / 7,918 | 102 / 106 | 0 |
| Each writes 40 posts | real | 29,897 / 83,521 | 76 / 159 | 0 |
| | simulated | 29,324 / 76,303 | 73 / 156 | 0 |
| Each returns with 40, having missed 40 long ones | real | 37,271 / 164,211 | 96 / 82 | 1 |
| | simulated | 36,397 / 172,121 | 91 / 78 | 1 |

The test has one member on each server, and no jump or busy group. It says nothing of those.

At first the real server was restarted for its return, and the simulated one then received up to 22% more. We took that for chance, and made the missed posts
longer to outweigh it. It was not chance: a restart forgets when pages are next to be checked, and a server that has only lost its network checks them in every
group when it is back. The simulated server is of the second kind, which costs the host more, so the test now cuts the real one's network.

## Views of busy groups

This was removed once real servers came to [set busy groups aside](attention.md).

A full view cost about 4 µs for each entry, so 340 followers of 4,000 edits a second, most of them timed, put two workers 7 s behind. A server that is not timed
now drops its view of a busy group. It still receives every byte and asks for missing bodies. Dropping it in every group would lose the page checks, which
in a quiet group can outweigh the frames. The planner names the groups that will be busy, because waiting to see it puts the work of full views into the first timed seconds.

## Returning together

A worker's returning servers used to take turns, which kept the tool's work from delaying live writers and also smoothed the storm. The turns are gone.
What the tool now adds to live writers shows in its own delay, and can only make the figures worse.

A trial in which 559 servers returned 128,000 entries behind found a fault in the tool. A worker said that it was done once every edit had its verdict, so three servers
that were still loading were reported never to have had their views. Workers now wait for those until the settling time ends.

## When a holder is connected

The rule on missing bodies knew only which servers had been told to stay connected. A storm's servers connect because they have work, so it skipped them. Each
server now reports when it has a greeted connection, and the rule counts both. Counting the reported times alone would excuse a host that keeps dropping a holder.

## What one machine holds

| Run, over 8 s | Online servers | Tool's cores | Tool's memory | Relay's cores |
|---|---|---|---|---|
| 100 groups, 17 edits/s | 3,200 of 4,000 | 0.76 | 3.2 GB | 0.57 |
| 1,500 edits/s to about 340 followers, 200 or so of them with views | 1,000 of 1,200 | 1.65 | 1.3 GB | 0.72 |
| The same to about 870, 280 or so of them with views | 1,000 of 1,200 | 1.9, of the 2 that it had | 2.0 GB | 0.95 |

The numbers of followers are worked out from the population, not counted. So a server costs about 0.8 MB and 0.24 ms a second, or 90 µs for each small message. A follower
without a view costs very roughly 0.6 µs for each entry. Getting the first views took 9 ms of the tool and 15 ms of the nodes for each server.

Supposing that a release build on a quiet machine is twice as fast, a fortieth of the network takes about 5.5 cores of the nine that its personal servers get: 2 for the timed
followers, 1 for the others, 1.7 for the everyday groups' small frames, and the rest for probes and writing. A twentieth would take nearly all nine, and a tenth cannot keep its
schedule. So `whole-network-one-machine.toml` is a fortieth. That is an estimate: the file had not been run when it was written. Even then a frame reaches all
of a worker's followers at once, so a live writer on that worker may wait 10 to 30 ms.
