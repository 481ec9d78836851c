# With the host frozen, reads of private logs took 6 to 16 seconds

- **Found by** a model testing on real processes.
- **How it showed.** `read` of a private channel and `reports` took 6 seconds, and `unread` 16, where 3 are promised.
- **Cause.** Each waited for the group's view and then for the private log's, and `unread` went on to wait for pages.
- **Fix.** The logs share a shard, so after one wait in vain the others are not waited for.
- **Test.** None, since no test asserts a speed. The script that found it timed the three commands.
- **Cost.** None.
