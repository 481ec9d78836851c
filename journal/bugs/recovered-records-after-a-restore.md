# Recovered records kept their old numbers

- **Found by:** a model testing the clients and connectors, as a lead.
- **How it showed:** After a restore, `records` listed a recovered post as saved though the host had lost it.
- **Cause:** A recovered record's number was never asked for again. By the code, one that came by import or pairing
  after the epoch began was not owed either, though in the test its text reached the host all the same.
- **Fix:** One that does not come from the host is owed at once. After a loss, the server asks for its number before it
  uploads it, and lists it as `lost` if there is none.
  The first version asked by `getVerdicts`, which a private group refuses to a former member, so their `flush` never
  ended. The test of pairs found that.
- **Test:** `after_a_restore_a_new_device_gives_back_a_recovered_record_or_lists_it_as_lost`, which failed before.
- **Cost:** One or two calls for each such record.
- **What is left:** `flush` exits with 0 beside such a lost record, since nothing that this server can do would bring it
  back. It is listed as saved again if the view sees it return, but not if the view skips that entry.
