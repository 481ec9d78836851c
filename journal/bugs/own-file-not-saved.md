# `save` refused a member's own file that was on their own disk

- **Found by** a model testing the clients.
- **Showed as** "hidden by a moderator" after a ban, and as "not in this group" for an old post while offline.
- **Cause.** A saved post's file came from the records only if the whole group was refused.
- **Fix.** It also does if the post is hidden, or cannot be found without the host. For another's post, that last case now says that the host does not answer.
- **Test.** `lagging::a_members_own_file_is_saved_though_its_post_is_hidden_or_out_of_reach`.
- **Cost.** None.
