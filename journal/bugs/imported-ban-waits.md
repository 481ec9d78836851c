# After an import, a ban waited for ever behind a mistyped edit

- **Found by** a model that tested [unchaining by another device](another-devices-chain.md).
- **It showed** on a new server, where the ban and every later post stayed pending.
- **Cause.** Only a sync brought the signature that frees an edit from its `after`.
- **Fix.** An export has it too, as `unchaining`. Earlier releases ignore that field.
- **Test:** e2e `offline::order::an_imported_ban_is_freed_from_an_edit_that_waits_for_a_missing_one`.
- **Cost.** One signature for each chained pending edit. Whoever holds the export can have those edits decided out of order.
- **Limit.** An export by an earlier release has none. `abandon` of the edit that waits frees the rest.
