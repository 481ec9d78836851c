# A shard stopped if its sound copy died just after it had prevailed

- **Found by** a model testing [the fix for a flawed pair](bad-block-stops-whole-shard.md), which caused it.
- **How it showed:** two of three nodes were up, and their sound groups saved nothing until the third was back.
- **Cause:** both gave up their states at once, before they had the snapshot, as a copy does that has decided wrongly.
- **Fix:** a copy that differs only by a stopped group keeps its state until the snapshot is there. It goes on from that state if the other node leaves or loses its own (`replica/yielding.rs`).
- **Test:** the simulator's `that_majority_goes_on_if_the_sound_copy_dies_before_it_has_given_its_state`.
  On whole nodes: `nor_if_the_sound_node_dies_once_the_others_have_given_way_to_it`. The two gave way before the kill in 12 runs of 12.
  The first story was run twice more, and reached no finding in 75 s. Probably its nodes are now [mended from rows](laggard-gives-up-only-sound-copy.md) before they would give way.
- **Cost:** none is known.
