# A device gave out a retracted post that it still held as pending

- **Found by:** a model testing personal servers.
- **How it showed:** A phone delivered a laptop's post, and later retracted it. A restore lost the retraction. The laptop was back first, and a stranger got the text and its file.
- **Cause:** [The wait for paired devices](unmet-device-still-gives-text.md) took a post that was pending at the loss for one that had never been saved. A paired device or a carrier may have delivered it, or its verdict may have gone astray.
- **Fix:** Only a post that is both stored and dated after the server heard of the loss is given out before the sync.
- **Test:** `nor_one_that_it_holds_as_pending_and_that_its_pair_has_delivered`, which failed before.
- **Cost:** A post that is written during a disaster is blank, like earlier ones, until its device has synced with each paired one or given that up.
- **A test that relied on it:** `the_retraction_of_a_rejected_post_takes_it_down_if_a_restore_lets_it_be_saved` waited for such a post to be `saved`, and so for its retracted text to reach the host.
  It now demands a number with no text, and `saved` once the pair is back.
