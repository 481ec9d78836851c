# A thread with a banned member took many minutes to return

**Found by** a model testing disasters on real processes. Two members had answered each other 40 times, and one was then banned. After a restore, with everyone online, most replies were listed as lost.

**The cause:** the banned member's server cannot read the log, so it polls for each reply that it waits for. Each poll backed off by its own age, and all had begun at the restore. So every step took longer than the last.

**The fix:** when a poll finds one wait to be over, the group's other waits are polled after 0.1 s, and back off from there.

**Test:** `a_thread_with_a_member_who_cannot_read_returns_before_any_of_it_is_listed_as_lost`.

**Cost:** up to about a dozen more calls after each such find. A thread that takes over 45 s to return still has its end listed as lost meanwhile.
