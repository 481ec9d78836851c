# `follow` stayed fresh behind a hung disk

- **Found by:** a model testing personal servers under disk faults.
- **How it showed:** 45 s after a retraction, `follow` had neither printed it nor said stale.
- **Cause:** The task that reads from the host answered a `#want` in line, and so waited for the database. The beats went on repeating the last mark.
- **Fix:** Each want is answered by a task of its own, and only on the connection and in the epoch that asked. A stream whose listener gives nothing for five seconds is marked stale by code that waits for no disk.
- **Test:** `a_stream_that_waits_for_a_hung_disk_says_stale_and_goes_on_afterwards`.
- **Cost:** Past 1,024 waiting wants, further ones go unanswered. A bot's stream ends if its token cannot be checked for five seconds.
