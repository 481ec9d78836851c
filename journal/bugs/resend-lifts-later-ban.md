# `resend` lifted a later ban without asking

- **Found by:** a model testing the clients and connectors.
- **How it showed:** An unban was rejected because its author was timed out. The owner had banned that person anew
  meanwhile, and `resend` lifted that ban.
- **Cause:** It asked about a ban, a hiding or a role only if the first sending had met `no_change`.
- **Fix:** It always asks about those. Such an edit does not say what its author saw, and a group's pages do not show
  when a role or a hiding was last lifted.
- **Test:** `nor_is_one_that_was_rejected_for_another_reason`, which failed before.
- **Cost:** Scripts need `--yes` for these, even if nothing has changed.
