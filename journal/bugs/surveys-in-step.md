# Two surveys split every vote

**Found by** the simulator, once in some 5,000 seeds of `commands`. After every folder was moved during a change of members, the catalog had
no leader for good, and its term rose once a second.

**The cause,** from the replicas' states: one node had a new membership that the others lacked. It and another asked different sets of nodes,
so each found itself the most advanced. Their rounds lasted equally long, and each voted for itself in every term.

**The fix:** a round of votes lasts up to a second longer, at random.

**No test shows it.** The fix draws a random number, so the seed that failed now runs differently, and its passing proves little.

**It costs** half a second on average, after a round of votes that failed.
