# A full node that was behind waited for room that its own spare files held

- **Found by** a model, in the simulator.
- **How it showed.** A node came back far behind with a nearly full disk. Its log shrank, but it never had room for the snapshot.
- **Cause.** The write-ahead log keeps up to four old segments for later use, and only a start removed them.
- **Fix.** They are removed while the disk is full and a replica lacks items or its state.
- **Test.** `an_old_state_is_kept_while_the_catalog_catches_up_and_so_frees_room`, which was an expected failure.
- **Cost.** The next segments are new files.
- **A wrong guess.** Removing them on every full disk made a full leader take writes again, which a story forbids.
