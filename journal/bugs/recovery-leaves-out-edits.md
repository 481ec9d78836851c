# Open: `account recover` does not bring back signed edits

- **Found by:** a model reading the manual's limits.
- **How it shows:** A member recovers their account, and the host is then restored from before their posts. Those are listed as `lost`, and never return.
- **Cause:** Only records are fetched. To bring an edit back takes its signed run and the host's proof.
- **The attempt:** In 925a9812 the host [gave a member their own runs](../fetching-own-edits.md), and the server kept those that held one edit. A model that tested it found that worse than the bug.
  After a loss, an edit came back without the later one that had undone it, if that shared a run. A dismissed moderator had the role again, and posts that `retract-all` had taken down were back, though blank.
- **It also stored edits without their texts,** and other code takes the one for the other. A paired device then never gave the text, an offline revision was refused, and a member's own file was called retracted.
- **What stays:** A restored server fetches only its own key's edits, and only those whose text it has or whose post is retracted. So it does not know the `once` of a post that was uncached or has been revised.
- **Tests:** `a_restored_server_gets_from_its_paired_device_a_text_that_the_host_lacks` failed before. `after_a_restore_a_new_device_gives_back_a_recovered_record_or_lists_it_as_lost` pins the open bug.
- **To try:** Keep all of a key's edits or none, by [a pick from the whole run](../fetching-own-edits.md#runs-of-several-edits).
