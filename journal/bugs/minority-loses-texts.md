# A shard that goes on from a minority loses the survivor's texts (open)

- **Found by:** a model reading the project's own records.
- **How it showed:** After `recover`, such a shard's posts are blank until their owners return, though the survivor had every text.
- **Cause:** The two lost nodes may have saved any post's retraction while the survivor was cut off. In that past the text must be neither shown nor kept. In the past with no retraction it should be both. The survivor has the same bytes in each.
- **Fix:** None was built. We worked through three designs.
- **Test:** `a_survivors_text_that_nobody_retracted_is_read_while_its_owner_is_away`, which is expected to fail.
- **Keep the texts, and show each on its owner's word:** A server that can give that word has the record, and already sends it. One that has lost its records has lost its retractions too. So no reader would gain a text, and retracted ones would stay on the disks for good.
- **Show them when the seal ends:** Witnesses bring back only the retractions that they saw, so one that was made while they were offline would be ignored.
- **Show them if the survivor was the last leader:** It cannot know that. The others may have elected another behind a broken link.

A model that reviewed this agreed that no reader may be shown such a text, but not that it must be erased. A survivor could keep it withheld, as it does a hidden one, until its author or the operator releases it. That has not been tried, so this is a known issue.
