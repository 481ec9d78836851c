# Bringing edits back after a loss

## The problem

A restore or a recovery loses the end of the log. In 0.1.0 personal servers then sent their saved edits again, and the host decided each as a
new one. So the result depended on who reconnected first: a removed member was back in, a private post was public, and saved bans became
rejections. Rejections were not sent again, so an edit that was chained to one waited for ever, with everything behind it. We knew from eight
scripts, and the random test on real processes that we then wrote fails on 0.1.0 in 20 seeds of 20 ([Checking](checking.md)).

## The designs

`experiments/losses/run.sh` runs each on 1,000 random histories of six members, against the real rules. A history has 120 attempts after its
backup, of which 27 are saved on average. The authors return one after another, in random order.

| Design | The group is as it was | Someone who was put out is back in | Edits saved again, of 27,283 |
|---|---|---|---|
| Decide anew, as 0.1.0 did | 331 | 62 | 22,249 |
| Wait, sort by the old numbers, and decide anew: all come in time | 1,000 | 0 | 27,283 |
| The same, with one author late | 565 | 33 | 24,761 |
| The same, with two late | 401 | 48 | 23,264 |
| Attest, and waive permission; whatever returns last prevails | 395 | 200 | 27,246 |
| **Attest, and keep a trail for each thing that edits set** | **1,000** | **0** | **27,283** |

The window is much the simplest, and is exact if everyone comes. But personal servers are laptops, so someone is always late, and the group
can take no writes while it waits. Waiving permission alone was the surprise: it lets in three times as many as doing nothing, since an old
join can no longer be refused by the ban that returned before it.

The chosen design has no window. A trail remembers the old number of the edit that prevails, so each returning edit is compared with it and is
saved either with its effect or void. We also thought of having readers upload the frames that they hold, which would bring back absent
members' edits too. Frames lack the authors' signatures, so a leaked signing key could then write history. We did not build it.

## Smaller choices

**Void is an `abandon` of itself.** No edit can name itself, so the entry means nothing else, and 0.1.0's readers apply it.

**The proof is pushed with the verdict.** Asking afterwards leaves a moment in which a server says `saved` and has no proof, and doubles the
round trips of a storm. One signature covers 32 edits. It is made only for a sender who names an epoch, which also fences that sender:
without the fence, an edit in flight was decided as new by the restored host before its author had heard of the loss.

**Across epochs the stricter edit wins.** A banned member can join the restored group before the ban is back. Neither edit knew of the other,
so neither time nor number orders them.

**Private bodies wait for closings, not for the whole log.** Holding a body until every earlier entry is back would let any absent author hide
all later posts. Holding only for "is the group private again" would show a post to a member whose ban is still away. So the host chains the
entries that take reading from someone, and an author waits for just those.

**An edit that names a lost one is reported as rejected after 45 seconds, and revives by itself.** Leaving it pending was accurate, but an outbox
that never empties looks broken, and nobody can tell whether the absent author will return.

## What we got wrong

The first build passed 16 seeds of 16, and we thought it done. The next 94 failed nine times, and a run of 200 on the mended build seven times.

| Found by | Fault |
|---|---|
| Seed 25 | A carrier took a private body from an author who had not heard of the loss, and sent it to the public group. |
| 40, 49, 56 | A reaction or a revision was void because the post's later hiding returned first. |
| 46 | A role was wiped by its holder's earlier leaving, which returned later. |
| 59, 73 | A second join waited behind a first that could never be decided. |
| 62, 100 | A relay's feed still held the lost log's frames, and gave their bodies to strangers whom the restored log let in. |
| 163 | A verdict came with only the newest closing. An author who had missed two, and died before asking, withheld a post for good. It now comes with four. |
| 199 | A verdict that a carrier brought had no proof. Receipts now hold one. |
| 200 | One device kept a rejection that its sibling's proof had overruled, since their sync compared only whether there was a verdict. |
| 51, 65, 103, 181 | The checker was wrong: it missed a revocation, and did not know that a hiding ban takes reactions. |
| The test of the rules alone | After two losses, a ban that had been lifted came back. One attestation was not enough: an edit needs its first and its latest. |
| The outside checker | A restored rejection had no cause at the host, while its author still showed a number from the lost log. |
| A review of the receipts | They say nothing of readers, so a carried post came back ahead of a ban that its author had never seen. Such a post is now withheld. |
| A review | A timeout or an invite was void if something else returned first. A forged attestation replaced the true one. Idle servers never renewed their proofs under a new key. A banned housemate could save a withheld attachment. |

Every one of these is an order of return that we had not pictured. The rules' own random test is far cheaper, but most of the
faults were outside the rules, in carriers, relays and devices, where only real processes reach.

100,000 lost edits of one member came back in 26 s, through four kills of their server, which peaked at 332 MB in a debug build.

One case is left open. If the receipt never reaches the author, their server cannot tell a post that the host saved from one that was never delivered. Withholding every
pending post that a carrier has taken would cover it, but nothing would ever release those, since only the carrier knows what they wait for.

With the rest mended, seeds 1 to 200 hold: 22,108 edits, of which 8,647 were lost or renumbered. 50 seeds have two disasters, and in 97 someone never returns.
