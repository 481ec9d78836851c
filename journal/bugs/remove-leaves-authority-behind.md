# `remove` did not save the new key in the authority that it had found

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** `remove` with no `--authority` replaced the signing key, and the authority beside the node kept the old one. So `reissue` and `restore` went on from a replaced key.
- **Cause:** The key was made with the authority that the command had found, but saved only in one that had been named.
- **Fix:** It is saved in the folder whose host key made it, if that is this cluster's authority.
- **Test:** `a_removal_saves_the_key_in_the_authority_that_it_found_by_itself`.
