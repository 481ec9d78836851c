# Finding one's own posts in a group that one cannot read

**The problem.** `retract-all` found a lost device's posts by reading the group's log. After a ban or a departure from a private group it
could not, so it retracted nothing and exited 0.

| Option | Why it was not chosen, or was |
|---|---|
| An index of posts by author | It adds a row to every post on the write path for a rare call, and logs that 0.1.0 stored would need a pass to build it. |
| Scan the verdicts, which name each post's owner | They are in order of id, so a cursor would be another member's id. |
| **Scan the log, a bounded stretch for each call** | It needs no new stored form. A log of 50 million entries takes at least 763 calls; we did not time that. |

A cursor into the log would show how long the log is. So for a former member the scan ends at the entry that set their standing, a number
that any rejection already tells them. None of their posts can be later. Whether each is retracted is read from the present state.

The list is signed, since a personal server erases its owner's records only on the host's word. A member who may read the log still searches
it themselves, as that also works against a 0.1.0 host.
