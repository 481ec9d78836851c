# A client that hung up could drop an erasure

- **Found by:** a model reading the code.
- **How it showed:** Only in a test, which drops a save at its first wait. The post was then never barred from the view.
- **Cause:** Any request may write what the link has learnt. If it was dropped meanwhile, what had to follow the write was never done, and a failed write was not put back.
- **Fix:** Each save runs as a task of its own.
- **Test:** `an_erasure_is_finished_though_whoever_began_to_save_it_has_hung_up`.
- **Cost:** One task for each save.
