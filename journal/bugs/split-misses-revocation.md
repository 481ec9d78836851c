# The far side of a split honoured a key whose revocation was acknowledged

**Found by** a model testing the core. It stood under "What no system can fix", until a model reading the project's records saw that waiting breaks no promise of the brief.

**The cause:** a shard served on the word of its own majority. That whole majority could be across a split from every node that had confirmed the revocation.

**The fix:** a node also needs the word of a majority of the catalog's voters, or else of all nodes. Without either, its shards take only retractions, abandonments and revocations, and its reads are stale.
A revocation is acknowledged only if the nodes that have not confirmed it are a majority of neither. Otherwise its sender is told `no_majority`, and sends it again.

**What lost.** The catalog's word alone would let two dead machines stop a host of fifty. A majority of all nodes alone would stop it at the loss of a large zone.
Only holding back the acknowledgment would be honest, but would leave the thief posting.

**Test:** `lagging::the_far_side_of_a_split_honours_no_key_whose_revocation_is_acknowledged`.

**Cost:** a group whose own majority is well now stops if the catalog's majority and half of all nodes are both out of reach. A revocation stays pending while either is, though every node in reach enforces it.
Without the catalog's word, each busy node asks every other for its word two or three times a second.

**What is left.** [Retractions later had to wait too](thief-retracts-on-far-side.md). Each side counts the nodes that it knows of.
So if the operator adds or removes nodes during a split whose far side had most of them, both sides can go on.
