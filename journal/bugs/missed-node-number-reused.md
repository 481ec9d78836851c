# A node whose joining a recovery had missed could not be removed, and its number was given again

- **Found by** a model testing the operator's tools (`missed-node-number-reused`).
- **How it showed.** Node 4 joined while the later survivor was down. After `recover --without 4`, `remove 4` failed, and the next token was for number 4. The old machine then passed for the new one, and got the replaced signing key.
- **Cause.** Only the catalog knew which numbers had been given, and a disaster takes its end. A removal was taken only for a node that the catalog had removed.
- **Fix.** `token` notes the number in the authority's folder, and goes above that note and above every removed node. Once the catalog has been recovered, `remove` also takes a number that it lacks. That order shuts the node out, and voids a token for the number.
- **Not chosen.** `--without` could remove a node that nobody lists, but its disk could then serve no later recovery. Admitting the node in order to remove it would offer it the signing key meanwhile.
- **Tests.** `the_number_of_a_node_that_a_recovery_has_missed_is_not_given_again`, `a_node_that_a_recovery_has_missed_can_be_removed`.
- **Cost.** A token that is never used still takes its number. After a recovery, `remove` with a mistyped number succeeds, and says that the node is not listed.
- **Later.** `token` fails if it cannot write the note, and `recover` [reads it](../own-folders.md).
