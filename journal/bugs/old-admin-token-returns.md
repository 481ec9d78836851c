# The authority from before a restore brought its admin token back

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** `replace-key` on a restored cluster, with the old cluster's authority, gave the nodes the old cluster's admin token.
- **Cause:** A new key takes over the token in the authority's key file, for the sake of a node that has missed it. The command checked only that the authority was the same host's.
- **Fix:** The authority of another of the host's clusters lends its host key and nothing else.
- **Test:** `the_authority_from_before_a_restore_does_not_bring_its_token_back`.
