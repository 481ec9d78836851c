# A read-only authority stopped a replacement half way

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** With the authority on a read-only medium, `remove` failed after the nodes had the new key. The replacement was in none of the operator's records, and running it again ended in the same way.
- **Cause:** Saving the key in the authority came before writing down the order, and its failure ended the command.
- **Fix:** What the key spares is noted in the operator's own folder before the key is sent. An authority that cannot be written gets a warning, as it does for any order, and the command finishes.
- **Test:** `replacing::one_that_cannot_write_to_the_authority_ends_with_the_operators_own_record`.
