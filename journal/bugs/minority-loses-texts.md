# A shard that goes on from a minority loses the survivor's texts (open)

- **Found by:** a model reading the project's own records.
- **How it showed:** After `recover`, such a shard's posts are blank until their owners return, though the survivor had every text. A restore has no survivor, and a backup holds no texts.
- **Cause:** The two lost nodes may have saved any post's retraction while the survivor was cut off. In that past the text must be neither shown nor kept. In the past with no retraction it should be both. The survivor has the same bytes in each.
- **Fix:** None has worked.
- **Test:** `a_survivors_text_that_nobody_retracted_is_read_while_its_owner_is_away`, which is expected to fail.

## The attempt

We built nodes that keep their caches in a new epoch, and withhold all of a group's texts while its state has a seal. The expected failure then passed.
But a post was retracted while the survivor and the group's owner were down, and its author stayed away. The seal ended by itself once the owner was back, and a new reader was shown the retracted text.
So the change was dropped. That story is now the test `a_survivors_text_whose_retraction_nobody_brings_back_is_not_shown_after_the_seal`.

In it, nobody but the absent author has anything that tells the two pasts apart. So no rule can show the text in one and hide it in the other.

## Designs that were not built

- **Show each text on its author's report.** A server that can make that report has the record, and already sends it. One that has lost its records has lost its retractions too. So that would save only the upload, and retracted texts would stay on the disks while their authors are away.
- **Show them on the operator's word.** The operator knows no more than the survivor, so this too would show the retracted text.
- **Show them if the survivor was the last leader.** It cannot know that. The others may have elected another behind a broken link.

A survivor could still keep the texts and show them to nobody, at the price of the promise that a retracted text leaves the disks. Since that is a choice, this stays a known issue.
