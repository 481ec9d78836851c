# Leaving no node while most are late

`late-company.patch` is the rule that [the collapse of `three-networks`](../../bugs/three-networks-collapse.md) describes, with the results. It applies to `3badab6b`, and is not in the product.

To repeat the trial, run `nine-late-nodes.toml` with `--unpinned` on eight cores. At second 3, move every thread of the nine nodes to one core with `taskset -acp`, and the relays and workers to the other seven. At second 30, give them all eight again.
