# A queued rename to a name in use sent later edits to the wrong channel or role

- **Found by** a model testing the clients (`doomed-rename-takes-name`).
- **How it showed.** Offline, a member renamed the role "admin" to "helper", which was taken, and then gave someone "helper". The rename was rejected, and they got "admin". A post and a closing went to the wrong channel likewise.
- **Cause.** The outlook that finds ids for queued edits left out a creation whose name was taken, but not such a rename. It then had two of one name.
- **Fix.** One check of the name, for creations and renames (`writes/outlook.rs`).
- **Test.** `offline::a_queued_rename_to_a_name_in_use_does_not_take_that_name`.
- **A regression,** found by a model testing this fix (`saved-rename-left-out`). The check also left out a rename that was saved already, if a view that was behind still gave the name to another. Later posts went to that one.
  A saved edit now takes the name from it: `only_a_saved_rename_takes_a_name_that_the_view_gives_to_another`.
- **Cost.** If someone else has freed the name unseen, edits that are written while the rename is pending go to what has the name in the member's view.
  That [leaked a private post](pending-name-means-another-channel.md), so such a name is now refused.
