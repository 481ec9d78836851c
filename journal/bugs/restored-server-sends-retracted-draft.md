# Open: a restored server sends a post that was retracted while it was queued

- **Found by:** a model reading [the design of backups](../personal-server-backups.md).
- **How it shows:** Offline, a member queues a post, makes a backup, and retracts the post. The disk is lost before the server is online again. The restored server sends the post.
- **Cause:** The retraction was only ever on the lost disk.
- **Why it is open:** Take the same history without the retraction. The backup, the host and every peer hold the same bytes in both, so any rule sends the post in both or in neither.
  The one way out is to send no queued text from a backup until its member agrees. We looked for a narrower case to ask in, and there is none: a post that the host has not had since the backup is one whose server was never online again, which is just when a retraction can be lost.
  So it would end the promise that a restore delivers what was queued, for every member of a shared server and for bots, who cannot agree. The retraction was never acknowledged, and the member can repeat it.
- **Test:** `a_restored_server_sends_no_post_that_was_retracted_while_it_was_queued`, which is expected to fail.
