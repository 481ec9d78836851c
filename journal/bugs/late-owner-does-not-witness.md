# A server did not know that its member owned a large group

- **Found by:** a model testing servers that several members share.
- **How it showed:** An owner who was not among the first 2,048 members did not witness, and a busy group could be set aside on its owner's server.
- **Cause:** The owner's row was looked up in the pages that the view happened to hold, and a missing page meant no.
- **Fix:** The answer is yes, no or unknown. A known owner is remembered, an unknown one is asked for, and meanwhile the server witnesses.
- **Test:** `an_owner_whose_row_no_view_holds_gets_reports_and_witnesses`.
- **Cost:** One call for each such group after a start or a hand-over.
- **What did not work:** Loading the owner's page would have woken every group that is set aside.
