# A returning server's first poll raced its own follows

- **How it showed:** `a_simulated_personal_server_has_the_traffic_of_a_real_one` failed every time. On returning, the real server got 74 messages and the simulated one 56.
- **Cause:** A returning server now confirms its groups with one poll, and a poll has them rest. The simulated server's poll came right behind its follows, so the host kept back each group's checkpoint. The real one's came later.
- **Wrong guesses:** That the simulated server probed too much, which only turned the difference round. Then that the real one waited for the answer to a poll that it had never sent. Polling at once changed nothing in eight runs of eight, and we did not find what delays the real one's poll.
- **Fix:** A connection's first poll comes 0.8 s after its first follow, for both. The counts then differed by one or two in eight runs side by side. The test is unchanged.
- **Cost:** A returning server's unwatched views are fresh up to 0.8 s later.
