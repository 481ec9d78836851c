# A leader that was too far to save anything kept its shard

- **Found by** a model testing slow lines (`slow-leader-keeps-shard`).
- **How it showed.** The leader was 4 s from both followers, each way, and they were 0.6 s from each other. Nothing was saved.
- **Cause.** A leader gave way only to rivals with round trips under a second, however long its own were.
- **Fix.** One whose round trip reaches the lease of 3 s gives way to any rival within 1.5 s.
- **Test.** `a_leader_that_is_too_far_to_save_anything_gives_way_once_to_a_rival_that_is_only_slow`. It replaces a test that demanded the opposite in this very case.
- **Cost.** An election over such lines takes some seconds.
- **Left.** The leader stays if every other majority has round trips over 1.5 s, or needs an unfit node.
