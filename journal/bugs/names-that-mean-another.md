# A write went to another group or channel than its member meant

- **Found by** a model that was fixing names, from the code, and by a model testing as a member (invite-of-other-group).
- **It showed** in three ways. A server that had never seen the name of a private group that its member had left sent `post NAME` to a stranger's group of that name. Just after a start,
  `post` went to a channel that had since been renamed. And `invite revoke` with another moderator's invite and the wrong group stayed pending.
- **Cause.** Only present groups of unknown name counted as rivals. A channel's name was looked up in the saved view. Only the member's own invites were known.
- **Fix.** Every write refuses a name while that of any past group is unknown, and paired servers pass those names on. A post by a channel's name waits for a stale view, unless the host is out of reach.
  An invite is looked for in all the member's views.
- **Tests:** e2e `meaning`.
- **Cost.** A server that cannot learn a past private group's name takes only ids for writes. The first post to a stale view waits up to 3 s.
