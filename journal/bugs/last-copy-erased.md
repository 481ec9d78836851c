# Nodes erased the last copy of a shard

**Found by** models testing the replicated log, in six stories: `bad-block-erases-last-copy`, `two-bad-blocks`, `refill-erases-both`,
`flips-erase-state`, `survey-erases-state` and `missing-state-erases-log`.

**It showed** as up to 30,000 saved edits that were gone for good, though no disk had lost them. A flipped bit, or one start with a volume
not mounted, was enough beside a node that lagged.

**The cause** was one habit in six places: a node erased its log or state as soon as it doubted them, before any better copy was known.

**The fix** puts every removal behind `consensus/replica/custody.rs`.

- A replica whose state is damaged or missing keeps its log, its identity and its vote, and replaces only the state, by a whole snapshot.
- State with no log stays until a sound leader has as much, and is then set aside.
- A moved shard is erased only when its leader says that a sound majority has it. Each packet names the sender's unsound copies for that.
- A contradicted log halts its shard.
- A bad block is mended in place from any node (`state/mend.rs`). If all lack it, snapshots carry it as it is.

**Tests:** `hearth-sim/tests/stories/custody.rs`, `hearth-replica/tests/machine/{damage,mending}.rs`, and the simulator's check in
`cluster/copies.rs`.

**It costs** disk: a rebuild needs room beside the old copy, and what is set aside stays until the operator removes it. A node without
state does not compact that shard's log. A move ends only once a sound majority is present. A contradiction stops a shard that used to go
on. Each packet and each notice is a few bytes longer.

**Wrong guesses.** The first plan gave a damaged replica a new identity, as before. Two damaged nodes of three would then have stopped a
shard whose third copy was sound, although neither had forgotten a vote. Checking a peer's block against the whole file's checksum would have
let one block that nobody has prevent the mending of all others.

A leader that was unsure of its members could also dismiss a replica, since a higher term alone passed the comparison. That is closed too.
