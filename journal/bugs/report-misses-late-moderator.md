# A report was refused though a moderator used the server

- **Found by:** a model testing servers that several members share.
- **How it showed:** The moderator was member 2,400.
- **Cause:** Rows that the view did not hold counted as rows of people who may not hide.
- **Fix:** The host is asked for each resident whose row is not held.
- **Test:** `an_owner_whose_row_no_view_holds_gets_reports_and_witnesses`.
- **Cost:** In a large group a report can take one call for each such resident.
