# `retract-all` erased a post that was not sent, and a paired device then published it

- **Found by:** a model testing the clients.
- **How it showed:** One device had stopped a post, and another still held it as pending. `retract-all` exited with 0 and sent nothing. The other device later got the post saved.
- **Cause:** Every refused post but a lost one was taken for one that can never reach the host.
- **Fix:** A stopped post gets a retraction too.
- **Test:** `failed_closings::retracting_everything_bars_a_stopped_post_at_the_host`.
- **Cost:** One entry for each such post.
