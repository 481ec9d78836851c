# A purge that named the wrong group erased nothing, for good

- **Found by:** a model testing the operator's tools.
- **How it showed:** The command said "The body is purged", and so did the right command afterwards. The text stayed on every disk.
- **Cause:** Nothing checked that the group had the post, and the erasure went to the named group's shard alone.
- **Fix:** A purge erases by the post alone, on every shelf, which also mends stored orders. It is refused if a majority confirms that the group lacks the post.
- **Test:** `a_purge_that_names_the_wrong_group_is_refused_and_the_right_one_erases` and `a_stored_purge_erases_whatever_group_it_names`.
- **Cost:** A post that a disaster took cannot be purged before it returns.
