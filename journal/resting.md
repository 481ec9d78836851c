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

## What failed

- At first a change to a channel had every server that had set the group aside load its core again. A storm's conflicts close channels, and in a tenth of the network nodes were asked for 1,300 views a second.
  A summary now only says that the channels have changed, and the next write opens the group.
- A follower that began to rest was still waiting on its feed's bell, so one more frame woke it. The new test found that.
- Asking a resting view to be current counted as looking at it for 15 s. The test that compares a simulated server with a real one found a third more messages on returning.
