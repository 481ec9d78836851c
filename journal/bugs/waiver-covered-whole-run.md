# One bare revision let a carrier leave out the text of any other in its run

- **Found by** [reading](../checking-sends-and-texts.md#what-is-left).
- **Cause.** `textless` was one flag for a whole run, and the client signed it if any revision in the run had no text to keep.
- **Fix.** It lists places in the run, each of which is signed.
- **Not chosen.** Ending a run where its revisions begin to differ. A run that another of the member's devices has sealed cannot be split.
- **Test.** `a_waiver_for_one_revision_covers_no_other_of_its_run`. The flag could not say what it asks for, so it was not run against the old code.
