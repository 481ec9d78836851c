# Facts that hold on the whole host

A device's revocation is an entry of one group, but holds in all of them. An operator's order is in no group's log. So consensus says nothing of whether the server that answers knows of either.
Models that checked records of clients' requests, or read the code, found the same kind of bug a dozen times: **some server went on without a fact that had been acknowledged.**

## How it showed

| Case | Cause | What closed it |
|---|---|---|
| Across one broken link, a revoked device posted and a purged text was served for 5 s. | News went only over direct links. | Before the acknowledgment, every node that has confirmed tries those that have not. Four go-betweens were too few with seven nodes. |
| A stolen laptop handed a group over through a node that was waking. | The node served before it had asked what it missed. | After a start, a freeze or a new link, half of the nodes that it hears must answer first. |
| With a lag of 7 s, 11 of a revoked device's 11 posts were saved. | The acknowledgment gave up on the late node, which noticed nothing. | The lease: the word of a majority of the shard's voters, at most 3 s old. |
| An edit passed a suspension, a stale reply had a purged text, and a frame left after a wait that had failed. | Each path checked for itself, and each forgot one kind of fact. | All use the one lease. |
| Through a relay, a revoked phone was fed for good, in two ways. | A relay was only told to judge its readers again. It missed that signal while a feed opened, or asked a node that had not heard. | The relay is sent the list itself. |
| `purge` succeeded while the far side of a split served the text as fresh, and while a cut-off node served it as stale. | The command said the same whoever had answered. | It names the others, waits out their 25 s for bodies, and fails if they are a majority of the shard. |
| A node confirmed an order that it had failed to store, and never tried again. | It noted the book as saved before writing it. | It says so in its answer, and tries every second. |
| Once, after a power cut and an old disk's return, a revoked device got fresh reads for 2 s. | See below. | A node that is still being sent a longer list neither serves nor gives its word. |

For the last, we first guessed that a node had confirmed from memory, and made it store first. The case had never been repeated. We now asked instead whose word a lease takes: that of any voter, even one that has lost its disk.
So a node that was down and a node that has forgotten make a majority. The node that knows usually answers first, since its answer travels ahead of its votes, but not if its list takes many round trips.
With 30,600 revocations and 300 ms round trips one run showed nothing. With 76,500, four runs of four served the revoked phone, for up to 6 s, and the control did not. With the fix none of three did.
We cannot prove that this was the cause of the first sighting.

## Relays: a signal, or the fact

A trial patch signalled once more, when a feed got its first frames, and refused stale answers. By reading, that leaves a race. The signal comes when the *supplier* hears of a revocation, and the relay then asks another node,
which may rightly say yes until the acknowledgment. Nothing asks again. It also made every reader of the group cost a call for each revocation and each change of upstream.

Now no message leaves for a relay ahead of the revocations that were known when it was made. A relay judges readers from memory, as a node does, and the signals, the ended follows and the calls are deleted.
A new link gives a digest, so the whole list travels only if the two differ. That digest is an exclusive or, so that it needs no order. It is keyed, because members choose their keys and could make some cancel out.

## Between nodes: the log, or a majority's files

Every node passed each new revocation on to every other, and asked every other for news two or three times a second. The plan was to put the facts into each shard's log instead, which needs no lease and no clock.

| On 32 nodes with 128 shards | Packets for a revocation | Idle packets a second, each node |
|---|---|---|
| All tell all, and all ask all | 1,054; 984; 2,518 | 815; 808; 670 |
| One node tells all, and nodes ask those that share a shard (chosen) | 124; 113; 655 | 655; 655; 577 |
| One ordinary entry in every shard's log, as a stand-in for that design | 364; 400; 2,392 | |

These are debug builds on three shared cores, in three alternating pairs of runs. Packets are TCP segments between nodes above the idle rate, for 64 requests at four a second. That idle rate varies, which blurs the small figures: in the third pair
it was low, and every other figure came out high. The stand-in is given for the old build. On the new one it took 706, 3,446 and 4,667. The last two of those builds also look for missing texts, which its posts lack;
we did not separate the causes.

We did not build the log design. Its stand-in cost more packets than the chosen one in each pair, though under half as many as the old design in the quiet ones. It would also store the list once for each shard, which is 64 times on each of three nodes, and make every idle shard write a checkpoint.
And it would replace less than it seemed to: a shard that was wholly down must still ask for news, and each node still needs its own book for disasters. What it would gain is an acknowledgment that need not wait 3 s while a node is down.

What had forced every node to ask every other was that the node which *takes* an edit needed the lease, for any shard. Now the shard's leader needs it. A proposal carries a digest of what its sender knew, and the leader
opens and screens the runs only if its own differs. We had rejected screening at the leader before, thinking that it had to decode every run. News is still flooded, but only by a node that finds it has missed some, and only to its fellows.
Halts ride on the same answers, in place of a broadcast by every node four times a second.

## What failed on the way to the lease

- **The word of half of the nodes that are heard.** With four nodes in three zones, and 4 s each way to the zone with two, nothing was saved in 56 s. And between two bursts of a congested line, a late leader heard nobody,
  needed no word, and saved 4 of a revoked device's 11 posts.
- **A majority of all nodes** would stop a group whose own replicas are well.
- **Only passed-on leases for a node with no replica.** Those are two round trips old. With 1.1 s each way, such a node saved nothing.
- **One deadline for the lease and the commit.** With 2.2 s each way no post was acknowledged in 50 s. Each now has 5 s.
- **Passing news on without holding the acknowledgment** leaves a race between the news and the thief.

## What a review tried

None of these broke the rule. The scripts are in `experiments/host-wide-facts`, and ran as debug builds on three shared cores.

- **A flood** of 16,800 revocations in 25 s on five nodes, one of them 300 ms late, beside posts through every node. None of 49 freshly revoked devices posted or read. A run of posts took 12 ms at the median, and 9 ms without the flood (one run each).
- **Five replicas,** of which two missed a revocation, one came back empty, and the two that knew were 0.1 to 5 s away. No node served the device. From 1.5 s on, the node that we asked served no member either, so those runs show less.
  At 0.4 s it served the member after 25 s in one run of two; we did not find out why not in the other.
- **A halt on eight nodes** reached them all within 0.1 s of our seeing it, also one that had no link to the catalog's voters.

`device revoke` names no nodes. It sends the revocation to each of the member's groups and lists those in which it is pending, which is what a member can act on.

## What cannot be had

Nodes that hear only each other cannot tell a split from the death of the rest, and a group whose majority is among them was promised to go on. ([That has been narrowed since.](bugs/split-misses-revocation.md)) So the command says so, and fails. We could have spared a purge its wait of up to 28 s
by having a cut-off node stop giving texts after 3 s. That would blank every stale read in a short outage for the sake of a rare command. The wait counts from the node's last question, so a node that is long dead costs none.
