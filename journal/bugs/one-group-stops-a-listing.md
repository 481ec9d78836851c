# One group stopped a listing for ever

- **Found by:** models testing the nodes and restored personal servers, in three ways.
- **How it showed:** `listGroups` returned the same cursor for ever, and not as stale, at a group of a silent shard, or at one with 60 private channels on nodes 20 ms apart. So `account recover` never ended.
  And after a shard was given up, every listing was stale, so no restored personal server finished catching up.
- **Cause:** A call dropped all unfinished work after 2 s, and kept its cursor before that. Private logs were read one after another, each with its own confirmations.
- **Fix:** A call always finishes its first group. A shard that leaves a question unanswered for 6 s is passed for the rest of the call, which is then stale. Private logs are read 16 at a time, and one confirmation serves for a whole shard.
  A given-up group that cannot be read sets `givenUp` in place of `stale`. To pass it in silence was not chosen, since a caller would take unknown for absent.
- **Tests:** `a_group_with_many_private_channels_is_listed_by_nodes_that_are_far_apart` and `a_silent_shard_holds_up_only_its_own_groups_and_is_not_stale_once_it_is_given_up`.
- **Cost:** A call that meets a silent shard takes about 8 s.
