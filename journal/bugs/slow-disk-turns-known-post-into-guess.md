# On a slow disk, a private post's retraction went to its group's open log

- **Found by** the outside judge, in a run with power cuts on slow disks, and explained by another model. It came with [the one type for a group's logs](../a-group-and-its-logs.md), and no release has it.
- **How it showed.** Two retractions of posts that were in their servers' own outboxes were sent as guesses. They were repeated in the right log, but the whole group saw those posts' ids and authors.
- **Cause.** The second of patience for the host covered the lookups in the server's own database too, and those wait behind syncs.
- **Fix.** What the server holds is looked up first, with no limit of time.
- **Test.** `slow_disks::a_personal_servers_slow_disk_sends_no_private_posts_retraction_to_the_open_log`.

The same runs had two other complaints. Reports out of order after a power cut were fixed by a later change, going by reading alone. The host also saved edits that shut a group and had no `saw`, where the judge expects a conflict. Personal servers send no such edits any more, and whether the judge or the host is right was not traced.
