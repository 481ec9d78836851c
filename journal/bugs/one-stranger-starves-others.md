# One stranger used up a shard's allowance for all the others

- **Found by** a model reading the project's records.
- **How it showed.** While one device that had never joined sent over four edits a second, other strangers' edits and former members' revocations in that shard got only `busy`.
- **Cause.** The allowance went to whoever asked first after it had grown, and that was always the one who asked most.
- **Fix.** A device whose edits find the allowance spent is kept away from the group, for up to a second at first and 16 s in the end (`admission/strangers.rs`). The allowance grows back meanwhile.
- **Test.** `one_stranger_who_floods_leaves_the_allowance_to_others`.
- **Cost.** An honest stranger who comes just as the allowance is spent is kept away too, usually once.
- **Left.** Keys cost nothing, so someone who signs each edit with a new one still keeps the allowance spent. Members' edits are not affected.
