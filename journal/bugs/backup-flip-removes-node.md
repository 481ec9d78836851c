# One flipped bit in `orders.json` removed a live node

- **Found by** a model testing the operator's tools (`backup-flip-removes-node`).
- **How it showed.** In a following backup's copy, or a node's, "2" became "3". That was merged and spread as an order, and node 3 erased its texts and could never link again.
- **Cause.** The file was JSON with no checksum, and orders are only ever added.
- **Fix.** It carries a digest of its orders. One that does not match is damaged, as one that does not parse is: a node goes by the catalog's, a running backup writes it again, and a command names it and stops.
- **Test.** `no_flipped_bit_in_the_file_makes_another_order`, which flips each bit in turn.
- **Cost.** No new version, since earlier releases pass over the field.
- **A gap,** found by a model testing this fix (`upgraded-orders-have-no-digest`). An earlier release's file had no digest until the next order. A node or a following backup now adds it as it starts, and a command as it writes there.
- **Not looked at.** The `.reached` notes and `restored.json` have no checksum either.
