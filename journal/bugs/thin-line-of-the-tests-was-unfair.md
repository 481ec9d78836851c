# The tests' thin line could keep a ping back for seconds

- **Found by** repeating `a_relay_on_a_thin_line_passes_long_messages_both_ways` on a crowded machine. The text was sent twice in 5 of 146 runs.
- **Cause.** The line's connections took turns by a lock that is not fair, so the one with the long text could take it again and again. We timed the waits in one run that passed: nine pings waited over a second, and one for 1.8 s. A relay ends a link whose node is 2 s late.
- **Fix.** The connections now take turns, one packet each, so a ping waits for 175 ms. The line's rates, and every test's limits, are as before.
- **That is kinder than some real lines,** as a model that reviewed it showed. Behind the kernel's plain queue, at 8 kB a second and with room for 32 or 64 kB, a ping waits for all that is queued.
  The relay then took its node for late, and sent a text of 60 kB twice, for 2 of 6 posts. That costs only time, and is not fixed.
