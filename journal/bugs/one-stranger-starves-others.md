# One stranger used up a shard's allowance for all the others

- **Found by** a model reading the project's records.
- **How it showed.** While one device that had never joined sent over four edits a second, other strangers' edits and former members' revocations in that shard got only `busy`.
- **Cause.** The allowance went to whoever asked first after it had grown, and that was always the one who asked most.
- **Fix.** A device whose edits find the allowance spent is kept away from the group, for up to a second at first and 16 s in the end (`admission/strangers.rs`). The allowance grows back meanwhile.
- **Test.** `one_stranger_who_floods_leaves_the_allowance_to_others`.
- **Cost.** An honest stranger who comes just as the allowance is spent is kept away too, usually once.

## With ever new keys

Keys cost nothing, so someone who signed each edit with a new one still kept the allowance spent.

- **Fix.** A connection with over 64 recent rejections has its runs proposed apart, and those commands cannot spend the last 48 of the allowance. A former member has a reserve of 16 revocations in each group, which nobody else can spend.
- **Tests.** `one_stranger_who_floods_with_ever_new_keys_leaves_the_allowance_to_others`, which was an expected failure, and `a_former_members_revocations_use_the_strangers_allowance_and_then_a_reserve_of_their_own`.
- **Cost.** A round may make two commands for a shard. A banned member can add 16 more entries.
- **Not chosen.** Keeping the connection away would hold up the retractions of everyone who shares that personal server.
- **Beyond any fix.** A new key on a new connection each time is just what a crowd of honest strangers looks like. The host must then either store rejections without bound or delay some. Only rejections wait.
  It is stated as a limit, and `one_stranger_who_floods_from_ever_new_connections_delays_no_join_and_no_member` tests what does hold. Counting by address was not built: behind a relay or a proxy, one flooding connection would then take the reserve from all its neighbours.
