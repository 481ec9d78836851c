# Output that could not be written stopped a command half way

- **Found by:** a model testing the operator's tools.
- **How it showed:** With its output on a closed pipe or a full disk, `replace-key --with-token` aborted after the nodes had the new token and before the operator's file did.
- **Cause:** `println!` panics if it cannot write, and several of those stood before work that remained.
- **Fix:** In all of the operator's commands, printing keeps its first error and goes on. The command fails with that error once its work is done. Moving the three known lines would have left the next one to be written.
- **Test:** `replacing::one_that_cannot_print_fails_only_after_its_work`.
