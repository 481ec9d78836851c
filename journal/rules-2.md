# Version 2 of the rules

## The problem

Stories run against release 0.1.0 showed that a banned member's invite still let people in, that 32 adverts given as reactions locked a post
and survived a ban, and that a thumb with and without U+FE0F counted as two reactions. A timeout's length depended on its author's clock, and a
group that was handed to a timed-out member had nobody who could act. Each fix changes verdicts, so they are one new version of the rules. Old
logs must replay to the same roots, and personal servers of 0.1.0 must go on following.

Except where numbers are given, the options that lost were not built.

## Which version decided an entry

| Option | Why not |
|---|---|
| A sixth item in each entry | An entry is an array of five, and 0.1.0 stops at one of six. |
| An entry that announces the change | It has no signed edit, and needs an effect that 0.1.0 does not know. |
| Let the audit try each version | It would pass whatever either version allows, until the two happened to differ. |
| The checkpoint lists the first entry of each version | Chosen. 0.1.0 passes over the field, and a fall in version cannot be written down. |

The log's root does not cover that list. A host can lie about when it upgraded, as it could by not upgrading, but two checkpoints that disagree
prove it.

## New fields, and no new effects

A 0.1.0 reader ignores an unknown key in an effect, and cannot decode a frame with an unknown effect. So every change is an optional key, which
the rules set and the pages obey. Pages need not know the version, and an entry without the keys changes them as it always did. This is why
clearing a reaction is a `hide` effect with `clears`. One `react` entry for each giver would have been exact for old readers, but it is not
atomic, has no bound, and cannot be told apart for the audit log.

We ran a 0.1.0 personal server against upgraded nodes. It posted, reacted, invited and stayed fresh through every new key. Just after them it still
listed ended invites and a cleared reaction, and its audit log called the clearing "unhid". Its periodic check of pages against a checkpoint is
what should reload such a view; we did not wait for that. Its `audit` refused the log, and its `export` reported a wrong root. Those two need the new program.

## Invites

Judging the maker only at the join needs no new state, but an invite would return with a role that is given back, and dead ones would fill the
list and the limit of 1,000. So the entry that takes the right lists the invites that it ends. An invite of version 1 has no maker in the core, and
nothing can add one without changing old roots. Its verdict leads to its audit page, which has its author, so those are also judged at the join.

## Reactions under a ban

A ban cannot touch every page of marks, so the core lists the member's number and readers subtract it, as they do for posts. Only the first 32
givers of a reaction are listed beside its count. Subtracting later ones would make each reader load up to one page for every 1,024 members, for
each popular post. We left those in the count, and a moderator can clear the reaction. Hidden reactions take none of a post's 32 places, and a
second limit of 512 bounds the page.

## Text that reads the same

Allowing only Unicode's list of emoji would have stopped adverts, but it would refuse words that 0.1.0 allowed, and every emoji newer than the
host. Plain NFKC case folding was the first guess, and is wrong for emoji: it turns ℹ into "i", splits 👩‍🔬 in two, and makes the flags of England and
Wales one. So pictographs are left whole. Look-alike letters of different scripts stay different, because Unicode's table of confusables also joins
real words, such as "modern" and "modem".

A character that is unassigned today may fold differently in a later Unicode, and two builds would then give different verdicts. The data crates
are pinned to one version, and a test hashes the key of every code point.

Our wrong guess was that folding is cheap enough to do at each comparison. These are the times to admit one reaction, as the best of 7 runs of
40,000 edits, in the test profile on a busy machine:

| The post's reactions | Version 1 | Folding each time | Keeping a digest beside each text |
|---|---|---|---|
| One emoji | 0.5–0.6 µs | 0.6 µs | 0.6 µs |
| Five emoji | 0.6 µs | 1.3 µs | 0.6 µs |
| 32 Cyrillic phrases | 0.6–0.7 µs | 52 µs | 0.7 µs |

Any member can choose that input, and a founder can have 4,000 channels, so the digest is kept. It is in memory only.

## Lengths of time, and handing over

The length could have been taken as the end less the edit's `created`, with no new field. But 0.1.0 corrects the one for the host's clock and not
the other, so that would have broken its working case. Edits now say `lasts`, which a 0.1.0 host refuses, so hosts are upgraded first.

Refusing to hand a group to a timed-out member needed a reason that 0.1.0 cannot decode, or a misleading one. The hand-over ends the timeout
instead. An owner is also never bound by one, which frees the groups that are stuck already.
