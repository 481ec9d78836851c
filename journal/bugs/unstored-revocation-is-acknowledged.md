# A revocation was acknowledged on the word of a node that could not store it

- **Found by** a model testing the core.
- **How it showed:** of five nodes, two were down and one had a full disk. After that one restarted, and the two that had stored the revocation failed, the revoked device read private groups and had retractions saved.
- **Cause:** `spread_revoked` counted every answer, also one that said that nothing was stored.
- **Fix:** only a node that has stored the revocation counts.
- **Test:** `a_revocation_is_not_acknowledged_on_the_word_of_a_node_that_could_not_store_it`. In the case that first showed it, the revocation is no longer acknowledged.
- **Cost:** a revocation stays pending while more than half of the nodes are away or full. Every node in reach enforces it meanwhile.
