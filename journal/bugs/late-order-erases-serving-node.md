# A drain's late order to erase wiped a node that held shards again

- **Found by** a model testing the fix of [drained-past-broken-link](drained-past-broken-link.md). 8ead677 has it too, and that fix added another way for the order to be late.
- **How it showed.** With one replica and 8 s of delay on one line, the operator gave up a `drain` and ran `undrain`. The shards came back, the order then arrived, and 30 of 180 saved texts were on no disk.
- **Cause.** A node erased its cache whenever it was told to, whatever its own catalog said.
- **Fix.** It refuses an order that is older than its catalog. A node copies a lender's cache only with a confirmed catalog, so it knows of the `undrain` before it can have the only one. A drain that still holds repeats the order.
- **Test.** `dropping::an_order_to_erase_that_comes_after_an_undrain_is_refused`, which failed before. On a machine too crowded to make the order late, it passes without showing anything.
- **Cost.** None.
