# Checking the promises of 0.3.0 from outside

A model that wrote none of Hearth recorded what clients sent and got while nodes and relays failed under load, and checked the record against each promise. It used a release build of the released code, which is that of 3badab6b.
It had fifteen minutes for that code, on a machine that other work shared.

**One run broke the bound of 30 seconds on a retraction, and that is not fixed.** We found no lost or renumbered edit, no gap in a log, no dropped edit, and no view that was wrongly called fresh.

## The promises

| Promise of the brief and of [Guarantees](../docs/guarantees.md) | [Checks](../checker/README.md#the-checks) | Result |
|---|---|---|
| A saved edit is synced on a majority, and is never lost or renumbered. | `saved-means-numbered` | Held |
| A majority has synced its text too, unless caching is forbidden. | `texts`, and searches of the disks | Held |
| Every reader sees a gap-free prefix of one log, and a view never goes back. | `one-log`, `signatures-and-roots`, `views` | Held |
| An offline edit is saved or rejected with a true reason, once, and in its member's order. | `one-verdict`, `rules`, `order` | Held |
| A retraction hides its post in every view that reaches it, and its text leaves the disks. | `retraction`, `erasure` | Held |
| A connected reader reaches a retraction within 30 seconds. | The load tool | **Broken in one run** |
| A view that is over 10 seconds behind is marked stale. | `freshness` | Held, in that run too |
| Without a majority no edit is decided. | `no-majority-no-writes` | Held |
| A private group goes only to its members. | `privacy` | Held |
| After a disaster, groups are sealed, proved edits return, and no post returns ahead of its retraction. | `aftermath` | Held |
| One failed link, disk or node stops no client. | `lasting` | Held |
| What the five releases stored opens whole. | [`upgrade.py`](release-0.3.0.md#what-the-five-releases-stored) | Held |

## The run that failed

In `nodes-fail`, three nodes of one core serve 1,200 live edits a second, 440 readers and a storm of about 370,000 edits, with no relay. Seven faults come within 75 seconds. All nodes lose power at 57 s, two are killed at 72 s, and one is emptied at 88 s.

| | Seed 930004, on 640aec59 | Seed 930022, on the released code |
|---|---|---|
| One node's writes of its log, each second, before the first fault | 128 to 213 | 1 to 6 |
| Slowest retraction, from its acknowledgment to a reader | 17 s | **90 s.** 227 of the 300 timed readers had one that took over 30 s. |
| Times that a reader waited over 5 s for a text whose holder was reachable | 20, and each came | 285, of which 104 never came |
| The load tool's verdict | `FAIL`, for that rule of timing | `FAIL`, for both |

In the second run, other runs filled the same disk with work for long spells. The nodes then saved almost nothing from about 24 to 45 s, although only one of them was struck at a time, and again from 60 to 98 s.
Retractions that were acknowledged at about 20 s reached some readers at about 107 s, and some nodes were not ready until 150 s. Of 53,143 sampled views, none was over 10 seconds behind without saying so. So the promise held as the README words it, but not as Guarantees does.

The slow disk is the likely cause, since the product's code differs between the two runs only in a rule about making a group private. But the first was a debug build and another seed, and we did not repeat either.
We do not know why slow syncs stopped nearly all writes, why those readers did not catch up from 46 to 57 s, or why the 104 texts never came. At the end every live, cacheable text was on every replica, so those may be uncached or withdrawn ones.

## Every run

[The workloads and scripts](experiments/last-check/README.md) are aimed at the last changes. In `relays-fail`, over 160,000 live runs took a relay's threads for writers. In each hang of `cold.py`, three to eight reads on each struck node were left hanging on threads of their own.

| Tool and seed | Faults | Size | Result |
|---|---|---|---|
| `nodes-fail`, 930022 | See above. | 506,664 entries | **Failed** |
| `relays-fail`, 930021 | Relays of one core are paused, killed, cut off, emptied and silenced in a storm. The leader is killed and paused. | 366,629 entries | Passed. The slowest retraction took 13.2 s. |
| `zones-fail`, 930024 | Six nodes lose zones, all lose power, and a leader is emptied. | 374,272 entries | Passed, with 6.4 s |
| `hot-fails`, 930023 | At 4,000 edits a second in a storm, the leader is killed, cut off, paused and emptied. All lose power, and a majority is paused. | 966,361 entries | Passed, with 8.2 s |
| Checker, 930031 | Storms, floods, crowds, killed and paused relays | 43,888 saved edits | Held, judged in part |
| Checker over TLS, 930034 | Eight kinds of fault, most of which lose the majority | 20,928 | Held, judged in part |
| [`disks.py`](experiments/hung-texts/README.md), 930033 | Hung disks of texts, and power cuts of one node or all | 22,825 | Held, judged in part |
| `cold.py`, 930011 | Texts that are only on a hung disk, on one node or all; kills and cuts | 30,337 | Held, judged in part |
| Checker, 930037 | Clean reboots beside a dead node, and a spent ticket | 5,374 | Held |
| Checker's short run, 930038 | Its seven faults, and a restore | 6,169, and 6,305 in the new epoch | Held |
| `aftermath`, 930101 to 930112 | Restores and recoveries, some twice, with members away | 12 seeds | Held |
| `lasting` | All five | | Held. `pause` took 25.4 s, as before. |
| The shared load of real personal servers, 930012 | Power cuts, frozen disks, reboots, wipes, cuts, and failing relays | 51,668 events | One complaint; see below. |
| The same, 930013 | Five nodes: kills, pauses, cuts, and then old images of all disks | 41,801 events | Seven checks complained; see below. | |
| `upgrade.py`, with a debug build | From each of the five releases | | Passed |

The shared load and its judge were written for 9996345b, and we changed only that a revision always brings its text. Both its runs exit with 1. We take none of the complaints for a new fault, but nobody else has checked that.

| Seed | Complaint | What the record shows |
|---|---|---|
| 930012 | A stale read lacks two reactions. | 38 and 39 members had given them. [The manual](../docs/moderation.md) allows that for over 32. |
| 930013 | Entry 3988 was acknowledged and fed, and is not in its epoch's log. Two checks say so. | The rig's copy of that log ends at 3987. The entry was saved under 0.1 s before the rig had killed the nodes, so the copy was probably made first. The disaster then took that log. |
| | Old images did not halt the host within 30 s. | The host never resumed. None of about 1,000 edits was saved meanwhile, and all 302 reads were stale. |
| | One server's seven edits have no verdict, and its `flush` fails. | The three that the judge prints are `unvouched`, or wait behind such an edit. That device was set up from a phrase, and the load never gives it again, as [the manual](../docs/disasters.md#devices-after-a-disaster) asks. Nobody waived the check. |
| | 39 entries were not asked for. | The host itself made 38 retractions, each straight after its post, and revoked one invite. Those are [sequels](../docs/protocol/losses.md#sequels), which are newer than the judge. |
| | 13 pages of pins differ. | We did not look at these. Earlier ones lacked a retracted post, which is intended. |

**Four long histories were judged only in part.** Trying each rejection's reason takes minutes on histories of 340 to 690 MB. Three runs reached their time limit while being judged, and we stopped the fourth. `sampled.py` then judged them with every check, but tried the reason of only one rejection in 32.
Seeds 930031 and 930034 had gone on through a disaster. Their new epochs' histories were lost unjudged. Seeds 930031 and 930033 have no outage, so they do not check the fifth promise.

These trials came before the last change, on debug builds:

| Commit | Tool and seed | Result |
|---|---|---|
| 0162de46 | `cold.py`, 930001; `disks.py`, 930002; the shared load, 930003 | Held |
| 640aec59 | `relays-fail`, 930005 | Passed, with 17.8 s |
| 640aec59 | `nodes-fail`, 930004 | **Failed** the rule of timing for texts, as above. Every promise held. |

## What was not checked

- The checker's model has no edit that only shuts a group, so no run here tried 69b093d7. Private channels and reports had no run of their own.
- Nothing was aimed at a relay that lies about a proof, or at a stolen device, beyond what `aftermath` does.
- The checker had no run with five replicas or with zones, and none replaced the signing key under load.
- Nothing ran on several machines or at the whole network's size, and the stories of faults were not run again.
