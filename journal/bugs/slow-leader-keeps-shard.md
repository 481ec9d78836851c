# A leader that was too far to save anything kept its shard

- **Found by** a model testing slow lines (`slow-leader-keeps-shard`).
- **How it showed.** The leader was 4 s from both followers, each way, and they were 0.6 s from each other. Nothing was saved.
- **Cause.** A leader gave way only to rivals with round trips under a second, however long its own were.
- **Fix.** One whose round trip reaches the lease of 3 s gives way to any rival within 1.5 s.
- **Test.** `a_leader_that_is_too_far_to_save_anything_gives_way_once_to_a_rival_that_is_only_slow`. It replaces a test that demanded the opposite in this very case.
- **Cost.** An election over such lines takes some seconds.
- **Left at first.** The leader stayed if every other majority had round trips over 1.5 s. On real nodes, with its own at 4.6 s and the others' at 1.6 s, a post was then saved in 6 to 14 s.
  With 8 s and 2 s, posts through the other nodes were not saved in 45 s. So a leader whose trips take 6 s now gives way to any rival that is twice as quick: `so_it_does_to_a_rival_whose_trips_take_two_seconds`.
- **Left.** It stays if no majority is twice as quick, or each needs an unfit node. An overload slows all lines alike, and an election would only add to it.
