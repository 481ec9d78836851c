# A file that was deleted under a running node was missed only at the next start

- **Found by** a model reading the project's records, where [log-is-never-checked](log-is-never-checked.md) admits it.
- **How it showed.** In the simulator, the files of the write-ahead log were deleted on all nodes. They went on saving, and after a restart had lost their logs.
- **Cause.** Every scrub read through open descriptors, and none looked at names. The state and the caches had the same mistake. A deleted spare segment stopped the node when its turn came.
- **Fix.** The scrubs list their folders. The descriptor still has every byte, so a missing file is copied back, even with one replica. A state is then reopened, and a file of texts is moved as a damaged one is.
- **Tests.** `files_that_are_deleted_while_a_node_runs_are_written_again`, `a_state_whose_files_are_deleted_while_its_node_runs_outlasts_a_restart` and `the_bodies_of_a_file_that_is_deleted_while_open_are_written_again`.
- **Cost.** Two folders are listed each second. A node that stops within that second still finds the file missing.
- **A gap in that fix,** found by a model testing it: a cache whose whole folder was deleted could not be listed, and so seemed sound. The folder is now made again, and every step of the scrub looks at all shelves:
  `so_are_those_of_a_whole_folder`. A node whose folder `wal` or `state` is gone stops with an error, as it does if its volume is.

A model testing that fix found that only a shelf's own folder was made again. With `bodies` or `bodies/parts` gone too, the nodes exited and lost their texts or files.
Every folder below the data folder is now made again, also for an empty shelf, and `so_are_those_of_a_whole_folder` deletes each level.
