# A write waited without bound for a silent host

- **How it showed:** With the host out of reach, a change of settings showed nothing for 6.5 s. Twice on an overloaded machine, a browser test saw a write never reach the outbox. Those two runs were not reproduced, so this cause is likely but not proved.
- **Cause:** Before a write is stored it may ask the host for a group's name, a channel, a post's place, the newest version and what its author saw. Each wait had its own limit of 1 to 10 s, and a call's limit moved on for as long as any bytes came.
  Most of them ran in the member's turn, so the waits of earlier writes added up too. `import` and `group forget` also waited for the host in that turn.
- **Fix:** A write or `resend` has one deadline, 4 s after its arrival (`home/connection/patience.rs`). The two functions that wait for the host obey it, so a new look-up is bounded without anyone's remembering to. Past it, a write goes on as it does offline.
  `import` and `group forget` wait outside the turn.
- **Test:** `writes_that_arrive_together_share_one_wait_for_a_silent_host`.
- **Cost:** On a line so slow that the look-ups take over 4 s, a write is made on what its server already knows, or is refused and must be repeated.
- **Not chosen:** A timeout around the whole write. It could fire between storing an edit and answering, and it would refuse writes that need no host.
- **What is left:** A revision of a post whose files are not here downloads them first, for as long as bytes keep coming.
