# One flipped bit in its index stopped a following backup for good

- **Found by:** a model testing the operator's tools.
- **How it showed:** With `index` or `orders.json` damaged while it was stopped, `cluster follow` exited at every start, though the cluster could have given it all again.
- **Cause:** Those two files had to be read before it asked any node.
- **Fix:** Damaged orders are fetched again, and the damaged file is kept as `orders.damaged`. Without a sound index, the old files move to `damaged-N`, and all is copied again. They are kept because nothing shows whether the cluster has all that they hold. It reports no lag until it is whole. An index of a newer format, and a folder that is not a backup's, are still refused.
- **Test:** `its_index_and_orders_are_mended_at_its_start`.
- **Cost:** Room for a second copy, until the operator deletes the first.
