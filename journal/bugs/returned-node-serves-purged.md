# A node that was away served purged texts

- **Found by:** a model testing the operator's tools, in `returned-node-serves-purged` and `full-node-serves-purged`.
- **How it showed:** A node was down during a purge and a suspension. It came back short of disk, or while the catalog had no majority. It then served both
  texts as fresh, and took joins of the suspended group.
- **Cause:** Only the catalog brought it the orders. Its peers told others only of those that their own catalogs lacked.
- **Fix:** Nodes compare their books of orders whenever a link opens, and every 5 s, and take what they lack.
- **Test:** `barring::a_node_that_was_away_learns_the_orders_without_the_catalog`. It timed out with the comparing taken out.
- **Cost:** One small request to each peer every 5 s.
- **What failed:** The comparing begins up to 50 ms after a link opens, and a read in that moment is not held back. Holding back all texts at every new link
  would let one flapping link blank a node.
