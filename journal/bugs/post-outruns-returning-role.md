# A queued private post was rejected just before its author's role was back

- **Found by** a model that was testing restores on real processes, in four runs of four.
- **How it showed.** A restore lost a member's join and their role. The owner came back first, and the seal ended. The member's offline post to the private channel was then rejected as `not_member`, and their role returned a moment later.
- **Cause.** The giving of a role waits for its member's join, and the seal does not wait for that. The post came right behind the join.
- **Fix.** The host remembers each proved giving that it has been shown. While one has no verdict, its member's edits wait where they would be rejected for want of a role.
- **Tests.** `a_post_waits_for_its_authors_lost_role_which_has_waited_for_their_join`.
- **Cost.** After a loss, each run reads one more memo. If the giver never returns, such an edit waits until its author abandons it or gets the role anew.
- **Left.** A giving that the host has never been shown, as when its author was waived.
