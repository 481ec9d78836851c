# Removing an absent node gave up its only copies without asking

- **Found by:** a model reading the project's own records.
- **How it showed:** If a node died before its texts had been copied, `remove` gave them up once it had been away for ten minutes, and said nothing of that.
- **Cause:** The balancer took the removal itself for the operator's consent.
- **Fix:** The balancer never drops such a lender. The command says what it waits for, and only `--without-texts` gives the texts up.
- **Test:** `a_dead_node_with_the_only_copies_is_removed_only_once_they_are_given_up`, and the balancer's own test of lenders.
- **Cost:** Such a removal waits for the operator, and so does the replacement of the key.
