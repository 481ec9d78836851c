# A replica that replayed after a replaced command showed less, or nothing

- **Found by** a model reading [the argument for deciding early](../beat.md), and then shown in the simulator. No release had it.
- **How it showed.** A deposed leader's machine had shown 98 entries, and after its rewind let them be read as 62. Only the route kept clients from that, and most readers look at the route after they have read.
  If the replica was cut off again as it replayed, it answered no read at all, not even a stale one, until it reached a majority.
- **Cause.** A rewind was built on the reopening of a damaged copy, which may rightly come back with less. So the machine hid only its checkpoint, and consensus forgot which results had been agreed.
- **Fix.** A rewound machine refuses every read until it shows as much as before. The replica keeps its last agreed mark, as it does across a restart, and needs nobody's word to show that much again.
- **Tests.** The simulator's `a_machine_that_replays_after_a_replaced_command_shows_no_less_than_before` and `a_replica_that_is_cut_off_again_as_it_replays_goes_on_answering_from_what_it_had_shown`. Both failed without the fix.
