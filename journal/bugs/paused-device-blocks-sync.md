# A stalled device kept out another's retraction

- **Found by** a model testing the clients.
- **Showed as:** While a sync with a sleeping laptop hung, the phone's retraction did not reach the desktop.
- **Cause:** One sync at a time could take a member's edits, and the others waited with no limit.
- **Fix:** A sync waits half a second for another, and then goes on.
- **Test:** `keeping::a_sync_that_crawls_does_not_keep_out_another_devices_retraction`.
- **Cost:** Two long syncs may fetch the same edits.
