# An audit that spanned a restore blamed an honest host

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** The host was restored while `hearth audit` was downloading a log, and the audit failed as if the log were false.
- **Cause:** The download took its checkpoint from one epoch, connected again, and went on with frames of the next. Those may have other entries under the same numbers.
- **Fix:** A frame of another epoch than the checkpoint's ends the download as `unavailable`, with no verdict on the host. Exports use the same code.
- **Test:** `a_download_that_spans_a_restore_gives_no_verdict`.
