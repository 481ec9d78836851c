# One unreadable sector stopped every start

- **Found by** a model testing nodes (`bad-sector-stops-every-start`).
- **How it showed.** With `EIO` on `wal/synced` or `revoked-devices`, the node exited at each start, though its peers had everything.
- **Cause.** Those two readers passed the error on, where the others take it for damage.
- **Fix.** A slot of the mark that cannot be read is a bad slot, and the mark gets a new file. The list is removed and rebuilt from the groups and the peers. A segment is read around its bad sectors.
  `last-run` and the orders were already passed over.
- **Tests.** `a_mark_with_a_sector_that_cannot_be_read_is_replaced_and_hides_no_copy` and `a_list_that_cannot_be_read_is_begun_anew`.
