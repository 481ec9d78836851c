# A node that had lost its state erased no retracted text while it waited for another

- **Found by** a model testing the core.
- **How it showed.** A node that was low on disk set its damaged log and its state aside. It ran and was linked, but kept a retracted text for as long as it had no room.
- **Cause.** A replica that stands still asks others what was withdrawn, but asked only about the groups that its own state listed.
- **Fix.** It asks about the catalog's groups too, and from the first entry for one that it cannot read.
- **Test.** `a_node_that_has_lost_its_state_erases_a_retracted_text_before_it_has_another`.
- **Cost.** Another replica reads those groups' whole logs once, oldest first, so with tens of millions of entries the erasure can take minutes.
