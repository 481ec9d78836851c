# An edit that returns beside its copy

## The problem

A host can lose one sending of an edit, save another, and then be shown the proof of the first. A channel or role was then made twice, which was the README's last known wrong answer.
A post was saved void, with two special cases that sent its replies and its retraction to the copy. Reading those showed more faults of the same kind:

- The post's saved revisions, reactions and pins were void, and so was a moderator's hiding. The hidden text was on show again.
- A retraction that came back before its post left the copy on show. After two losses, it did so in other orders too.
- A revision that followed a lost one was void, if the lost one had been sent again.
- An invite was made twice, with twice the uses, and its revocation ended only one. Hearth's personal server never sends an invite again, but the protocol allows it.

## The rule

The id of the sending that returns becomes another name for the thing. One step replaces such names before an edit is decided, so ranking, permissions and pages never see them. The two special cases are gone.
The choices were made by argument, and no loser was built.

| Option | Against |
|---|---|
| Reject the sending that returns | Other members' saved posts and roles name it, and would be lost. |
| Look the name up in each rule that needs a thing | That is how the two special cases began. Ranking keeps its facts by id, so a lifting by one name would not meet a limit by the other. |
| List both ids in the core | Released readers would compute another root. |
| Give the name as soon as the copy is saved | An id does not show its author. Anyone could claim a lost channel, and collect its posts. A member may also retract a rejected first sending just to erase it, which must not take the copy. |
| **Give the name when both sendings have come** | Chosen. Almost all that names a thing waits for it anyway. |

Three kinds of edit do not wait for what they name: a retraction, an invite's revocation and a join. The returning sending hands those on in its own entry. For a retraction the audit has to take the host's word,
since the bar may come from a rejected edit. It already did so for a void post.

## What the rule broke outside the rules

- **The log's blocks** write a channel's id once, and a revision's post once for both the edit and the entry. An edit that used the other name would have been read back with the wrong id, and a signature that no longer held. Those are now kept whole.
- **The personal server** files a record under the post that its edit names, and is asked for it under the twin. It now looks under the other saved sendings, and a retraction erases them all.
  That needed a sync with the device that had sent the twin, and until then an uncached revision was `unavailable`. For the host alone, it now also finds such a record by its hash. A peer is not served that way, since it could name any post.

## What a review found

Crafted copies by another author, of another kind or with another text got nobody's post retracted, revised or unhidden. Three things around the rule were wrong:

- **A retraction erased the record of a post that still stood.** The personal server took any two saved sendings for twins. But a host of 981eb36 saves both copies as posts, and so does any host if an earlier personal server made the copy.
  A member who retracted the duplicate lost the text of the other. A void post is never attested, so two that are attested in one epoch are no twins. Nor are two that do not name one first sending.
- **A post that named its channel by the other id passed the leader's check for a bad block,** and would have held up its shard. The check now looks the name up, in groups that have such a block.
- **A seal that waited for an invite's revocation did not see one by the other name,** and so stayed until its moderator was back.

## Wrong guesses

We first let a twin outrank the author's abandonment, so that a hiding would follow a stranded post to its copy. But the personal server sends the abandoned post and its copy at about the same time, so the verdict
would have depended on a race. An abandoned post stays rejected. Its copy is then like a post that was written anew, which no hiding has ever prevented.

## Cost, and what stays

Each run looks up one memo, which says whether the group has any twin. Only such a group pays for a look-up of each name. We did not time it.

A sending that nobody has a proof of is [decided as a new edit](../docs/guarantees.md#what-no-system-can-fix). So it is rejected beside its copy, gives no name, and the edits that name it stay lost.
