# A shard stopped if its sound copy died just after it had prevailed

- **Found by** a model testing [the fix for a flawed pair](bad-block-stops-whole-shard.md), which caused it.
- **How it showed:** two of three nodes were up, and their sound groups saved nothing until the third was back.
- **Cause:** both gave up their states at once, before they had the snapshot, as a copy does that has decided wrongly.
- **Fix:** a copy that differs only by a stopped group keeps its state until the snapshot is there. It goes on from that state if the other node leaves or loses its own (`replica/yielding.rs`).
- **Test:** the simulator's `that_majority_goes_on_if_the_sound_copy_dies_before_it_has_given_its_state`.
- **Cost:** none is known.
