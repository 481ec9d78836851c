# A replaced keeper of the catalog missed a revocation

- **Found by** a model that tested the fixes to the nodes. 0.3.0 has it.
- **How it showed.** Six nodes. Two were cut off, and the catalog's place on one of them went to another node. A second keeper then changed sides. The far side saved a revoked phone's posts, and gave it fresh reads of a private group, for as long as the split lasted.
- **Cause.** A node serves on the word of a majority of the catalog's voters. The far side counted two of the old three, and the revocation was acknowledged on two of the new three.
- **Fix.** Each word names the catalog's voters as its sender knows them, and counts towards that majority only if the receiver knows the same ones.
- **Test.** `a_keeper_of_the_catalog_who_knows_of_other_voters_makes_no_majority_of_the_old_ones`. The tester's script takes minutes, and is not in the tests. It failed in 4 of 5 runs on earlier builds, and passed in 5 of 5 with the fix.
- **Cost.** A few bytes in each word. While the catalog moves, a node may go by another's word, or by a majority of all nodes.
- **Left.** A keeper that has stored a change of voters and not heard of its commit still names the old ones, until it next follows a leader. We did not try that.
