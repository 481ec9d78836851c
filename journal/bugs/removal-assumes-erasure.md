# `remove` assumed that a node had erased its secrets

- **Found by:** reading the code.
- **How it showed:** A node that died after the command's last look at it, or whose disk refused the erasure, kept a valid signing key and admin token. The command replaced neither, and said nothing.
- **Cause:** A node erases only once it hears of its removal, and by then it has no link. So the command went by whether it had been running.
- **Fix:** After erasing, the node calls every other once more, with its certificate, to say so. Without that word within 6 seconds, `remove` replaces both.
- **Options that lost:** Erasing before the removal would strand a node whose removal is called off. Always replacing would cost every backup and monitor its token at each removal.
- **Test:** `removing::both_are_replaced_if_a_node_runs_to_the_end_and_then_does_not_erase_them`.
- **Left:** With `--no-wait` nobody waits for the word. Running `remove` again afterwards replaces both.
