# An uncached text left before its entry came

- **Found by** [a count of why readers ask for bodies](../asking-once.md). In `nine-small-nodes`, readers lacked bodies for over 5 s while their owners were connected.
- **Cause.** A replica let go of an uncached text six seconds after it arrived. On a late host the entry came after that, so its frame had no text. A reader then needs a probe, a call and a question to the owner, each as late as the host.
  That this caused those failures is inferred. In one run's latest seconds, readers lacked about as many bodies as were uncached, and the owners supplied them.
- **Fix.** The six seconds run from when the entry is applied. A text whose entry does not come, or has come already, goes after 20 seconds. So a replica that stands still has let it go before a retraction is due. It never reaches a disk.
  The count `uncached_texts_with_late_entries` shows how many were saved by that.
- **Left.** A feed that is over six seconds behind its own replica still goes without them. A reader asks for a body only once it has caught up, so one that is five seconds behind misses the rule whatever the nodes do.
  A call for a body also passes a node's threads of low priority about nine times, if its owner must be asked. Where the rule was missed, those threads ran for 10 to 31 ms in each second and waited for 600 to 2,000.
  We did not raise their priority, since a node cannot tell a call that a member waits for from a storm's.
- **Test.** `an_uncached_text_waits_for_a_late_entry_but_never_until_a_retraction_is_due`.
