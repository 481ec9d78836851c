# Growing from one node voided its proofs

- **Found by:** a model testing the operator's tools.
- **How it showed:** A lone node saved a post, three nodes joined, and the first was removed in good order. After a restore with `--replaced-keys safe`, the post was rejected.
- **Cause:** A lone node signs proofs with the signing key. A replacement spared those only if the host was still lone, and nothing remembered that it had been.
- **Fix:** The authority notes the key when it makes a token for a lone host, and when it gives a new key to only one node. A replacement treats a noted key as a lone node's. Sparing every cluster's signing key would have been simpler, but one stolen disk gives that away, and the answer `safe` allows for one.
- **Test:** `a_key_that_signed_a_lone_nodes_proofs_is_spared_though_the_host_has_grown`.
- **Cost:** One more file in the authority. A host that grew under an earlier release, or by another copy of the authority, has no note. It needs `replace-key --exposed nothing` to keep those proofs.
