# A fresh thread lacked replies that were saved before its number

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A bot read a lively thread, and followed on from its `seq`. It never saw some replies, which the post's own count in that answer included.
- **Cause.** The replies were found in one look at the view, and the posts and the number were taken in a later one.
- **Fix.** The look that gives the number also goes through the posts that have come since the first.
- **Test.** `private_logs::a_fresh_thread_has_every_reply_that_its_post_counts`.
- **Cost.** None.
