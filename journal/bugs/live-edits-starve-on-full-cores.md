# Some live edits waited for a whole storm

- **Found by** a model that ran `nine-small-nodes` after relays had ceased to leave late leaders.
- **How it showed.** Edits from before the storm waited 34 to 50 s at p99, in four runs of six.
- **Cause.** On full cores a hot leader's gate and sockets got less time than its edits need, above all when it led two hot groups. [The page on hot shards](../hot-shards.md) has the counts.
- **Fix.** Hot leads part within seconds. Relays' live links have their own threads, and those, the gate and applying get a larger share. In one run the slowest edit then took 20 s, so this is only a partial cure.
- **Tests.** `two_hot_groups_get_different_leaders_and_their_feeds_follow_their_readers`, `hot_leads_part_in_a_surge_with_no_copy_and_stay_while_their_heat_wavers` and `deciding_threads_go_first_as_far_as_they_may_and_no_others_inherit_that`. None was run without the change.
