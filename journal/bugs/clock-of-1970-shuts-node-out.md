# A clock at 1970 shut its node out, in silence

- **Found by** a model testing nodes (`clock-of-1970-shuts-node-out`).
- **How it showed.** The node never linked to the others, and logged no warning.
- **Cause.** The nodes' certificates are dated 1975 to 4096, and TLS checked them by the machine's clock. The warning needs a peer's time, which comes only over a link.
- **Fix.** TLS between nodes, and for joining, keeps the time within those years. Existing certificates stay as they are.
- **Test.** `a_node_whose_clock_says_1970_takes_part_and_names_its_clock`.
