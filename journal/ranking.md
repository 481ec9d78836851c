# Ranking the edits that return after a loss

## The problem

A dozen stories showed a ban or a limit that outranked its own saved lifting after a restore. Each fix had covered one order of return. The last story was worse: the owner removed a member after the restore,
an old ban, unban and join returned with all their proofs, and the member posted again.

They had two causes. An edit was ranked by whichever copy came back first, so a copy with no proof counted as new for good. And only the winner was remembered, so the removal was forgotten as soon as the stricter ban returned.

## The rule

A proof gives its edit's first place, and names the edits before it. The host keeps all that it is shown, and a thing takes the strictest value among the edits that nothing is known to have replaced.
That is a function of a set of facts, so the order of their arrival cannot matter. [Losses](../docs/protocol/losses.md#which-edit-prevails) states it.

A [model](experiments/losses/ranking-model.py) without permissions chose it. Version 4 ended 7,059 of its 19,944 orders of return wrongly, and this rule none. Counters signed by the author, names signed by the author,
and deciding everything at the seal's end all did worse there.

`rules/any_order.rs` does the same with the real rules, and all 19,944 orders end rightly. It also runs random histories with two moderators, roles, two devices each and a carrier. The table counts things at the end of 1,000 seeds, of about 4,100 that were set
(`SEEDS=1000 cargo test -p hearth-core --test rules any_order -- --show-output`). Where verdicts go unheard, a quarter do, which is far more than any real disaster has.

| Scene | Version 4: wrong | excused, too strict / too loose | Version 5: wrong | excused, too strict / too loose |
|---|---|---|---|---|
| Every verdict heard | 690 | 0 / 0 | 0 | 0 / 0 |
| Some unheard | 152 | 616 / 141 | 0 | 100 / 30 |
| Some unheard, a quarter absent | 68 | 601 / 180 | 0 | 143 / 57 |
| Some unheard, two restores | 126 | 554 / 145 | 0 | 90 / 55 |
| All heard, two restores, with some away between them | 611 | 5 / 7 | 0 | 7 / 8 |

## The case that is left

A copy with no proof can be decided before any proof names it, and its own proof may never come. The host then has the same bytes as if the edit had never been delivered. The test excuses only that. Its counts are higher than the model's 1 to 4 in 1,000, because the model
skipped every history whose last edit had no proof, and had no permissions. We tried to narrow the loose side by the edit's own time, used only to keep something strict:

| Check | Too loose: some unheard | and absent | and two restores | Too strict, in all three |
|---|---|---|---|---|
| Neither check | 43 | 83 | 69 | 331 |
| An edit from before the seal's end may not loosen what was written after it | 37 | 69 | 61 | 335 |
| And one that tightens what is tight already is saved void, also after the seal | 30 | 57 | 55 | 333 |

Both are kept. In 122 of the 150 loose cases that remain over all five scenes, some copy was rejected for its author's lost permission or standing, or for a rejected edit that it named. Accepting those would let a dismissed moderator backdate edits.
The rest that we read had two fields of which one was refused, a removal ahead of its member's join, or an old unban that followed another old copy.

## What the real rules added to the model

- **Roles.** Version 4 took a role or kept it by whether its holder happened to be out when it returned. Now any parting that is not known to come before the giving takes it, and a change of standing names the roles that it takes.
- **An entry's effect need not be its edit's.** An unban's entry can say `removed`. Readers only apply effects, so released ones need no change.
- **A vouched proof may be forged,** by a member who holds the stolen key. Taken at its word, it could name any edit and so admit it unchecked, or put a leaving after a ban. Worse, the host would attest the forgery, and a second restore
  would make it a true proof. So its names count only for edits that are in the log, and of the changes of standing only bans and unbans are ranked by it.
- **That was not enough.** A review forged proofs in four ways that worked (`rules/vouching.rs`). The edit's permission was checked, but an entry's effect need not be its edit's.
  - A forged name gave a rival an earlier place, so that an edit which the rival had replaced prevailed again. A member with only `roles` got back a `ban` that the owner had taken from their role, and a forged *ban* let its member back in under a seal.
    Checking the outcome would not do, since the host attests the forged place and a second restore believes it. So a vouched proof now moves no other edit.
  - With only that change, an honest unban that named a copy of the old ban also lifted a new ban behind that copy. So its names count for a thing only if it then follows all of that thing's edits. The price is that an unproved copy stays in force more often.
  - A role that is given after a ban shows that the ban was lifted. A member gave themselves one with a late place, and their own ban came back void. It is now ranked by a vouched proof only if its author may ban that member.
  - A moderator in a timeout could vouch a stranger through a shut door.
- **A closing that a new edit has met replaces nothing,** since its id may be only claimed.
- **Passing names on was wrong.** A new edit first also named what the returned edits' proofs had named, as in the model. In 2 of 2,000 seeds with two restores that put it after an edit which its log had never held, and the outcome was too loose. Without it, the other counts moved by 2 at most.
- **Proofs of release 56c5a26 have no base in any epoch.** We first read every such proof as of epoch 1, which compared the numbers of two different logs. They now keep their own epoch.
- **The test found a fault of version 4.** An edit with two fields could have the first noted and then be rejected for the second. An audit sees no rejection, so it can fail such a log. Version 5 checks all fields first. Logs that have it cannot be mended.

**Cost.** Each ranked edit writes two memos where it wrote one, and its attestation grows by about 40 bytes for each name. Posts and reactions pay nothing. We did not time it.

## What was tried before

- **Placing.** A device with both proofs asked the host to search its log and attest the lifting again with a later base. It needed no new rules, and [its code](experiments/losses/placing) is kept. It failed when the lifting was another member's, waited for a lost post,
  was brought by the other device, had over seven rivals, or met a second restore. At first it also took several round trips for each undone edit: 70 s against 10.5 s for 150 pins over a round trip of 150 ms.
- **Placing unbans** [leaked](experiments/losses/place-unbans.patch). After ban, unban and ban, the first came back as new and met the second, and the unban then lifted it. That is why a met closing now counts as an edit.
- **Signing a revoked device's unban again,** with its old time, leaked in the same way, and also revived a thief's unban that the owner had answered. Vouching keeps the edit's id and place instead.
- **Ranking by the edits' times** would drop a ban that was written with no host, and never seen by whoever lifted an older one. Holding a device's edit for its siblings' reports would let it race an earlier loosening.
- **The random test of disasters excused** any limit whose author never heard its verdict, on the argument that no fix was possible. That was wrong: the lifting's proof can name it.
- **A reopened group stayed private,** since the seal listed a closing without its place, and could not tell a later change to public from an earlier one. The later one's proof now names it.
- **Claiming a newcomer's role** let their join through a door that was shut after it, but [that patch](experiments/losses/claim-spares-join.patch) made the seal hang whenever the newcomer stayed away. A vouched `prove` does the same and holds no seal.
  It needs the old attestation of the role, so a server that never had one still needs a waiver.

## Two seeds that failed

Of the checker's seeds 71001 to 71200, two failed. In 71140 the log showed the cause. A banned moderator came back just after the seal had gone, so her report changed nothing. Two seconds later a revoked device brought back her role,
and a new seal waited for her. She had no view in which to see that. Reporting unasked had covered only the case in which the seal was still there. Now a member who is out of a group that they cannot see asks the host, at most a minute apart, whether it waits for them.
That costs one read for each such group, and only on a host that has had a loss. A test of this order failed 3 of 3 runs before, and passes 20 of 20.

In 71164 a join by a lost invite came behind a lost post, and was still listed as waiting after 86 s. Our first guess was that it waited 45 s for each of the two in turn.
Then 8 of the next 144 seeds, from 92001, ended with an edit that was overdue. In seven of them the checker said that it had waited for longer than the whole seed had run: 85 s of a run of 60 s, for example. It timed that wait by the wall's clock,
which jumped ahead on that virtual machine, while the servers wait by a steady one. The checker now uses a steady clock too, with the same limits. That did not explain 71164.

Seed 93016 failed in the same way by the steady clock, and its record bore out the first guess. A reaction to a lost post was written behind a removal and a join by a lost invite. It was not parked for its post until those
were listed as lost, and its own 45 s began only then. A story of that order listed the three as lost after 46, 47 and 92 s, with one device or with two.
An edit that must keep behind a lost one is now listed at once, whatever else it lacks. That story now takes 47 s, and one in the order of 71164 takes 46 s. The record of that seed was not kept, so we cannot show that this covers it.
