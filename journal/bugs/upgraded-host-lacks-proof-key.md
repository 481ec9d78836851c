# Nothing asked an upgraded host's operator to make a proof key

- **Found by:** a model reading the project's own records.
- **How it showed:** A host from before 0.2.0 went on signing proofs with the key on every disk, and only the changelog said so. A plain `replace-key` then voided every proof that it had ever given.
- **Cause:** Only the host key can make proof keys, and the nodes do not have it. A plain replacement assumed that one disk was stolen.
- **Fix:** Each backup and each node's log ask for `replace-key`, and `hearth cluster status` fails until it has been run. That needs no flag now: the old key is left to the operator's word at a disaster, as [on one node](safe-keys-stay-void-on-one-node.md).
- **Test:** `a_proof_by_a_releases_signing_key_outlasts_its_replacement_after_the_upgrade` checks the request on each release's folders, and `a_plain_replacement_on_one_node_leaves_its_proofs_to_the_operators_word` the default.
- **Why the step cannot go:** A proof must convince a host that is restored from the host key and any backup, also one from before the upgrade. Of the nodes' secrets, the host key has vouched only for the signing key, which is on every disk.
  So whatever keys the nodes made by themselves and vouched for with it, the thief of one disk could make others that look just the same. Only a new signature by the host key tells them apart.
  That key is kept off the nodes on purpose, so someone has to bring it once.
