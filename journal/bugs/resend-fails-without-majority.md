# `resend` fails while the host has no majority

- **Found by:** a model testing the real programs.
- **How it showed:** A member with two devices sent a rejected post again while only one node of three was up. The command exited with 1 and queued nothing. Nothing is lost.
- **Cause:** The [search for an earlier release's copy](resend-misses-old-copy.md) is made whenever a node answers, and its failure stops the command.
- **Fix:** None was tried. Queuing without the search would widen another known issue, in which `resend` posts twice. Both need the search to be made when the copy is sent.
- **Test:** The story `resend-fails-without-majority` is expected to fail.
- **Cost:** The member repeats the command later.
