# A recovery's epoch came from the nodes' clocks, and was noted too late

- **Found by** a model testing restores (`fast-clock-restore`).
- **How it showed.** After an epoch that fast clocks had made, the next was lower, and members who had met the first were locked out.
- **Cause.** `restore` had been mended already. `recover` still let a node choose, noted the number only after it had begun, and ignored a note that could not be written.
- **Fix.** The command chooses the epoch above its own clock, its notes and every node's logs, and begins none that it could not note. A node enters an epoch only once. `--above` passes one that only members remember.
- **Test.** `a_recovery_takes_its_epoch_from_the_operator_and_notes_it_first`.
- **Cost.** `recover` needs a folder that it can write to.
