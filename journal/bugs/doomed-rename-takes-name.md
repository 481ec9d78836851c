# A queued rename to a name in use sent later edits to the wrong channel or role

- **Found by** a model testing the clients (`doomed-rename-takes-name`).
- **How it showed.** Offline, a member renamed the role "admin" to "helper", which was taken, and then gave someone "helper". The rename was rejected, and they got "admin". A post and a closing went to the wrong channel likewise.
- **Cause.** The outlook that finds ids for queued edits left out a creation whose name was taken, but not such a rename. It then had two of one name.
- **Fix.** One check of the name, for creations and renames (`writes/outlook.rs`).
- **Test.** `offline::a_queued_rename_to_a_name_in_use_does_not_take_that_name`.
- **Cost.** None. If someone else has freed the name unseen, the rename is saved, and the later edits still go to what had the name in the member's view.
