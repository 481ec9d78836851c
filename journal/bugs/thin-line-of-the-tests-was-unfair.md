# The tests' thin line could keep a ping back for seconds

- **Found by** repeating `a_relay_on_a_thin_line_passes_long_messages_both_ways` on a crowded machine. The text was sent twice in 5 of 146 runs.
- **Cause.** The line's connections took turns by a lock that is not fair, so the one with the long text could take it again and again. We timed the waits in one run that passed: nine pings waited over a second, and one for 1.8 s. A relay ends a link whose node is 2 s late.
  A real line passes packets in the order in which they came, where a ping waits for one packet of 175 ms.
- **Fix.** The line is now such a queue. Its rates, and every test's limits, are as before.
