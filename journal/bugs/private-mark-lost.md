# A view that said "public" handed a private post to a banned member

- **Found by:** a model testing peers (paired-device-leaks-private-post, carrier-turns-public).
- **How it showed:** With no fault but being offline. A laptop that knew the group to be private synced a post to a phone whose view was older, and the phone gave it to a banned member. And a carrier took a private post,
  was brought into an earlier public spell by the banned member's frames, and gave it to him. An author's own view can be moved in the same way.
- **Cause:** Whether an edit was private was judged by the present view of whoever held it, and that view may be behind the author's.
- **Fix:** An edit that is written or taken under a view that is not public is marked, on disk, in syncs, in exports and in a carrier's hands. A marked edit goes only to a peer whom the host confirms, or from its author
  to a peer whom they added. Withdrawals are never marked. A text behind the member's own unseen change to private is marked as it is given.
- **Tests:** the last three of `behind_peers`.
- **Cost:** The personal server's folder is at version 10. If a group has turned public, edits that were written before its view showed that travel as a private group's. So do those that an earlier release took as a carrier.
- **Not chosen:** To keep the number of the author's view, and lift the mark once a view has passed it. A view can pass it and stop in a public spell that is already over.
- **Limit:** An earlier release keeps no mark, so all of a member's devices and their carriers need the upgrade.
- **What the first fix missed,** as a model testing the upgrade found (`queued-private-post-leaks`): edits that were pending at the upgrade had no mark. The migration now marks them all, but for withdrawals,
  so those of public groups also travel as a private group's. The test is `an_edit_that_was_queued_before_the_upgrade_counts_as_private`.
