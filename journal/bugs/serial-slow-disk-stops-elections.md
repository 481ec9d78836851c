# A disk that made one sync at a time stopped elections

- **Found by:** a model that measured [rounds of checkpoints](../rounds-of-checkpoints.md).
- **How it showed:** One node's syncs took 100 ms and waited for each other. When another node died, its shards got no new leaders, and a retraction was not saved in 90 s.
- **Cause:** We logged every sync with its file and its wait. Every 30 seconds all 64 shards stored their marks together, each on a thread of its own and with three syncs or more.
  A sync of the log then waited up to 5 s, against 0.4 s before the first such round. A candidate with a quick disk allowed only for its own, so it began a new term before the slow voter's answer came.
  A quick leader likewise took the slow follower's late results for a fault, and refused proposals.
- **Fix:** Shards take turns to store their marks, and rest for as long as each took. Each packet says how slow its sender's disk is. Elections and the wait for results allow for the slowest disk that a majority needs,
  and a hand-over for the successor's. A node whose disk is far slower than a voter's lets that one stand first.
- **Tests:** `a_quick_node_waits_for_the_slow_disk_that_its_majority_needs` in the simulator, and the kept story `shards-take-turns-to-store-marks`.
- **The same mistake in surveys.** A tester saw no write for 47 to 57 s after a reboot of three nodes, of which one had syncs of a second. A survey allowed only for its own node's disk, and in the simulator never ended.
  It now allows for the slowest voter's: `a_survey_after_a_power_cut_waits_for_a_slow_voter`. The tester's case then took 37 to 39 s, in one run. We did not trace those.
  A leader that waited for a slow voter to let an emptied node back in also took itself for stuck, and stood down twice: `a_leader_waits_for_a_slow_voter_to_let_an_emptied_node_back_in`.
- **Measured:** With syncs of a second on one node and another dead, 8 of 16 retractions had not been saved in 90 s. All then were in 25 and 30 s, in two runs. In the story that first showed it, the retraction was saved in 4 s, in each of two runs of a debug build on a crowded machine.
- **Cost:** A byte or two in each packet. Sound disks add what they did to an election, which is four of their writes. On a slow disk the marks are stored more rarely, so a start sweeps more entries again.
- **Left:** A node that is filling its caches stores each shard's marks as soon as that is filled, with no turns, since it is not ready until then.
