# Elections failed over slow lines, so a slow leader had to stay

- **Found by** a model testing the fix for [gives-way-to-nobody](gives-way-to-nobody.md).
- **How it showed.** Three nodes were 180 ms apart, there and back. The leader's lines grew to 3 s each way. It kept its shard, which saved nothing. Where a leader did go, an election over slow lines took from 5 to over 20 s.
- **Cause.** A term lasted 150 to 300 ms, and successors stood 50 ms apart, however long a trip took. So votes were split, or came back too late. For that reason a leader gave way only to rivals within 200 ms.
  A survey had the same mistake: its round ended after a second, so it never ended well over slower lines.
- **Fix.** Each of those waits also lasts some round trips (`replica/election.rs`): one for each turn, and 1.5 to 4.5 for a term. The first 100 ms of a trip do not count, so nothing changes on a quick network.
  The trip is read again while the wait lasts, so one late packet or a mended line holds nothing up. Only the time of a campaign changes, and no safety rests on that.
  A leader now gives way to a rival whose trips take under a second, and at most a fifth of its own. The rest of that rival's majority may have flawed copies.
- **Measured.** In the simulator a dead leader is replaced within three round trips and 0.4 s, over trips of 0.18 to 4 s. The story saved its four posts and its retraction in 2 s, and in 3 s with the nodes 400 ms apart.
- **Tests,** in the simulator's `failover`: `an_election_over_slow_lines_takes_a_few_round_trips`, `a_shard_keeps_a_leader_while_all_lines_slow_down_together`, `a_shard_is_resumed_by_a_survey_over_slow_lines`,
  `a_slow_leader_gives_way_to_a_sound_rival_whose_majority_has_a_flawed_copy` and `a_line_that_is_mended_holds_up_no_election`.
  `a_slow_leader_gives_way_only_to_those_who_can_soon_elect_another` had required the slow leader to stay over trips of 0.2 to 0.6 s. It now requires it to go, and bounds the time without a leader.
- **Cost.** Over slow lines, or among overloaded nodes, each successor that cannot stand delays the next by a trip. No storm on real nodes was run for this change.
- **Left.** A leader stays if every other majority has trips of a second or more too, or needs a node that is unfit.
