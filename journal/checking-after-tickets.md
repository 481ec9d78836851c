# Checking the promises after tickets and the upgrade command

A model that wrote none of the server recorded what clients sent and got under faults, and checked the record against each promise. It had half an hour on four cores of an overloaded machine, and used debug builds.

**No run broke one of the five promises.** One bug was found, and is open: a hung disk of texts can stop a feed.

## The promises

| Promise of the brief and of [Guarantees](../docs/guarantees.md) | [Checks](../checker/README.md#the-checks) |
|---|---|
| A saved edit is synced on a majority, and is never lost or renumbered. A resend gets the same number. | `saved-means-numbered` |
| A majority has synced its text too, unless caching is forbidden. | `texts`, and a search of the disks after a power cut |
| Every reader sees a gap-free prefix of one log, and a view never goes back. | `one-log`, `signatures-and-roots`, `views` |
| An offline edit is saved or rejected with a reason. The verdict is final, whoever delivers it. | `one-verdict`, `rules`, `order` |
| A retraction hides its post in every view that reaches it. A view that is 10 seconds behind is marked stale. | `retraction`, `freshness`, `erasure` |
| Without a majority writes are refused, and reads are marked stale. After 25 seconds no text is given. | `no-majority-no-writes`, `freshness`, `privacy` |
| After a disaster groups are sealed, and no post returns ahead of its retraction. | The same checks, in the new epoch |

## The feed that stops

In seed 850809 the texts' disks of all nodes hung, two seconds after a power cut. One feed then stayed at entry 491 for the ten seconds of the hang, while its node listed heads up to 620. That broke the checker's bound of three seconds for a resting feed.

[`stalled_feed.py`](experiments/hung-texts/stalled_feed.py) shows it with one hung node:

| Reader on that node | Result |
|---|---|
| At the head, with texts | It got the retraction at once. |
| Behind, without texts | It got the retraction at once. |
| Behind, with texts | It got no frame in 40 s. |
| A personal server that is behind, and has only that address | It showed the retracted post for all 40 s, in a view that was marked stale. |
| The same with all three addresses | It moved to another node after 11 s, and had the retraction. The other nodes were paused for 1.5 s of that. |

By the code, `Door::attach` reads the cache with no deadline. The guard that stops giving out texts after 20 seconds cannot free a read that has begun.
The fix to try is to send the frame without its texts once that read is late, on threads that the hung reads cannot use up. The feed's own call of `attach` needs the same.
It has since been [fixed](bugs/hung-texts-stop-a-feed.md).

## What was run

Unless a row says otherwise, it is the outside checker with three nodes, two relays and three personal servers. The [scripts](experiments/hung-texts/README.md) add the disks and the slow node.

| Commit | Seed | Faults | Saved edits | Result |
|---|---|---|---|---|
| 4acf4cfd | 850101 | Upgrades, clean reboots beside a dead node, spent tickets, wipes, killed relays | 8,794 | Held |
| 4acf4cfd | 850202 | A leader's texts or files hang for 27 s; power cuts of one or all, also 10 s into a hang | 8,794 | Held |
| 4acf4cfd | 850303 | Cuts, crowds, killed and paused relays. The node that was meant to be slow was not. | 24,769 | Held |
| 4acf4cfd | | `lasting`, all five faults | | Held. `pause` took 25.5 s, as [before](checking.md). |
| 4acf4cfd | 850405 | The shared load of real personal servers: an upgrade, a ticket, power cuts, a frozen disk, a wipe, a cut, a paused relay | 42,501 events | One complaint; see below. |
| 4acf4cfd | | 60 runs of three revisions with `textless`, while nodes die | | Only the revision that a true waiver named was saved without its text. |
| 4282d9ed | 850306 | As 850303, with a node that was found slow and lost all its leads | 16,901 | Held |
| 4282d9ed | 850507 | Five nodes and three replicas: tickets, upgrades, moves, wiped witnesses | 10,648 | Held |
| 4282d9ed | 850608 | Five replicas: tickets, an upgrade, a storm, flapping, and then a restore from a backup that followed | 12,629, and 13,250 in the new epoch's log | Held |
| 4282d9ed | 850809 | Hung texts beside a dead node, and power cuts just after upgrades and hangs | 7,263 | The feed above. All else held. |
| 4282d9ed | 850912 | `spent-ticket` in its final form | 5,692 | Held |
| 7ab4f361 | 851013 | An upgrade, a clean reboot beside a dead node, a wiped witness, a killed relay, and then a restore | 1,985 before the restore | Held |

Seeds 850202 and 850809 record no outage, so they do not check the fifth promise. The two equal counts are as the checker printed them.
After a clean reboot beside a dead node, every group saved an edit within 3.8 s of the start. After an upgrade it took at most 0.5 s from the command's end.

- The shared load's complaint was a page of pins that leaves out a retracted post, which is intended. Our copy of that load always sends a revision's text.
- In that load a node whose ticket was granted in 0.1 s took 13.5 s to be ready. We did not find out why. An idle one took 3.7 s.
- There, too, every node took the upgrade for a reboot. Their credentials were in a private mount, so another cluster's node probably removed their notes in `/dev/shm` as left over. It did not happen without such mounts.

## New faults in the checker

`upgrade`, `reboot-beside-dead` and `spent-ticket` are now among the faults of a long run, so a seed's order of faults has changed. The short run is as it was.

The first form of `spent-ticket` let the image meet a holder first. It passed with a holder that grants every claim, probably because that holder also remembers the node's later run. Seeds 850101, 850507 and 850608 used that form.
The image now meets only the node that was dead. With a server that takes its ticket as granted without asking, that run fails: edits are lost, and the host halts.

## A test of the checker that failed by chance

`test_posts_pass_a_seal_that_still_waits` failed in our one run of the checker's tests, at a load average of about 240. The other 170 passed. The true history kept every promise.
The test bends a seal so that it still waits, and expects a complaint that a body was given. That needs a post between the seal's last report and the operator's `unseal --devices`, and in this history those entries were adjacent in all three groups.
Its replacement gets that complaint from a seal that misses a closing, and passes on the same history. A reviewer [strengthened and applied it](changed-tests.md#a-bent-seal-that-raced-with-the-operator).

## What was not checked

- Commits after 7ab4f361, which had only one short run. Nor did we try release builds, TLS, zones, full-size loads or `aftermath`.
- A real reboot, a ticket's expiry, and an upgrade between two different programs.
- A power cut at a chosen moment of a checkpoint. The cuts came at random, or after ten seconds in which checkpoints could pass retractions that a hung disk had not erased.
- A power cut at a chosen step of an upgrade. The cuts came 0.2 to 1.5 s after the command began, and it succeeded each time.
- Reasons for absent bodies and relays' own answers had no run of their own. The checker's `views` judged them in every run.
