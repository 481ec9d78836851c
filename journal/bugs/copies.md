# Old copies passed for moved folders

- **Found by** a model testing the replicated log on real processes (`images-fork`, `copies-and-empty-resume`).
- **How it showed.** Old copies of all folders, or of two beside an empty one, resumed by themselves and gave numbers again in the same epoch.
- **Cause.** A copy counted as holding all that its node had acknowledged, though nothing showed that.
- **Fix.** A node notes on its disk that it is a copy, and says so in each survey. It counts as lost until all its replicas are caught up, or until the operator
  runs `hearth cluster moved`. A later copy of the same folder needs the word again. The trace (`witnesses.md`) condemns an old copy whatever the operator says.
- **Tests.** `old_copies_make_no_majority_by_themselves_even_after_a_restart` and `the_word_that_folders_were_moved_covers_no_later_copy` in the simulator.
  The tests that have no majority without their copies gained the command.
- **Cost.** One command after moving a majority's folders, or a single node's. Writes wait for it.
- **What failed.** The simulator's operator first gave the word just before restarting a node, which lost it. It is stored with the node's next write, so a node that
  crashes within milliseconds asks for it again.
