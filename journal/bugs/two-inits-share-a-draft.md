# Two runs of `init` at once wrote into one draft

- **Found by:** a model testing the operator's tools.
- **How it showed:** Both were given the same folder, and their files were mixed there.
- **Cause:** A command that found the folder locked went on, as it must where folders cannot be locked at all.
- **Fix:** It stops if another holds the lock. So do `restore` and `reissue`.
- **Test:** `init_leaves_a_folder_alone_that_another_command_is_filling`.
- **Cost:** None.
