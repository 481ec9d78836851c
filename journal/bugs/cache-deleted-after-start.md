# A lone node lost the texts that were deleted just after its start

- **Found by:** a model testing the core.
- **How it showed:** The folder `bodies` was deleted under a node that had just started. The node exited, and its saved texts were gone.
- **Cause:** Only the scrub looked for deleted files, and it rests for 20 seconds after a start and after each round. Until then a stop lost them, and a missing folder could stop the node. Files that had yet to be read were not even open.
- **Fix:** A cache opens its files at the start, as far as it has descriptors. It looks for deleted ones each second and when it is closed. Whatever finds its folder missing makes it again.
- **Test:** `a_lone_nodes_texts_outlast_the_deletion_of_their_folder_between_a_start_and_a_stop` and `and_those_of_a_file_that_has_yet_to_be_read_when_the_cache_is_closed`.
- **Cost:** Each shard's two folders are listed every second. A node that is killed within that second still loses the deleted files.
