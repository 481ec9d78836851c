# Going private and back while offline published what another had made private

- **Found by** reading the new edit that only [shuts a group](lost-conflict-leaves-group-public.md). No release has it.
- **How it showed.** An offline moderator made a public group private, and then public again. Meanwhile the owner made it private and posted. Both of the moderator's edits were saved, so anyone could read that post.
- **Cause.** The second edit had seen a private group, and the group was private. The rules could not tell its author's shutting from the owner's.
- **Fix.** A change that names an earlier version opens the group only if its own key signed every shutting since. Otherwise it is a conflict.
- **Tests.** `shutting::taking_it_back_undoes_nobody_elses`, and `private::going_private_and_back_while_offline_publishes_nothing_that_another_has_made_private` on real processes.
