# `--replaced-keys safe` needed the newest copy of the authority

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** A restore had the order of a replacement, but only an older copy of the authority. It took `--replaced-keys safe`, and the old key's proofs stayed void.
- **Cause:** What a replacement spared is in the new key's file and the operator's own folder. With neither, nothing was spared, so there was nothing to ask about.
- **Fix:** The restore then asks, and on `safe` it works out the old proof keys from the host key. A replacement with `--exposed all` gives an order of its own first, so that a stolen key stays void where only the orders are left.
- **Test:** `a_restore_with_only_the_orders_of_a_replacement_takes_the_old_key_for_safe_unless_it_was_stolen`.
