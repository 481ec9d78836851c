# Images from before a recovery and a new key halted only some groups

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** A proof with both a later epoch and a later key stopped only its own group, and only if it was a frame. Other groups went on from the images, and gave their numbers twice.
- **Cause.** A restore makes both too, and [a rehearsal must not halt the real host](after-the-trace.md). But a trial has since been given a serial of its own, below any real one.
- **Fix.** The exception has gone. Whether a recovery or a real restore made that epoch, these nodes are behind it.
- **Tests.** `any_proof_of_a_later_epoch_and_key_halts_the_host_unless_it_is_a_trials`. It replaces a test that pinned the exception, and keeps its check of a trial.
- **Cost.** Someone who rehearses with `--real`, and lets a member read there, halts the whole host where they stopped one group. Both need `recover`.
