# Reports whose texts a seal withheld were not listed

- **Found by:** a model checking a record of requests against the promises.
- **How it showed:** After a restore, a fresh list of reports lacked the open ones that had returned, and said nothing of them.
- **Cause:** The list and its page counted a withheld report as withdrawn.
- **Fix:** Only a retracted or hidden report is closed. A withheld one is listed with no reason.
- **Test:** `a_report_whose_text_a_seal_withholds_is_still_listed`, which failed before.
- **Cost:** None.
