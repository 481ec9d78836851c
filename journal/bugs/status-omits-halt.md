# `cluster status` did not mention a halt

- **Found by:** a model testing the operator's tools.
- **How it showed:** A halted host took no writes, and the command said that all shards were in place.
- **Cause:** Only `/status` and the log had the halt.
- **Fix:** The overview has it too, and the command says what to do.
- **Test:** `the_status_says_that_the_host_is_halted`.
- **Cost:** None.
