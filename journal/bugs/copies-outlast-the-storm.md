# A carried copy slept on after the edit that it waited for was decided

- **Found by** a model reading the records of two large runs, which ended with 3 and 14 submissions that had no verdict.
- **How it showed.** In the workload `copies-outlast-the-storm` the backlog drained, and copies that other servers carried were still unanswered at the deadline.
- **Cause.** A copy that is told `waiting` asks ever more rarely, in the end every 15 s. The verdict that it waits for goes to another sender, so nothing woke it.
- **Fix.** A node remembers what its senders' backlog waits for, looks all of it up together, and sends `#decided` (`admission/sleepers.rs`). The client then asks again at once. The load tool's deadline is unchanged.
- **Tests.** `backlog_that_waits_is_told_when_another_sender_has_brought_what_it_waits_for`, at a node and through a relay, and `a_copy_that_has_long_waited_is_sent_at_once_on_word_of_what_it_waits_for`.
- **Measured.** One run each of that workload, with seed 1 and a drain of 32 s: 28 submissions had no verdict without the fix, in a release build, and none with it, in a debug build.
- **Cost.** One new message, which earlier clients pass over. While backlog waits, a node looks up verdicts up to four times a second.
