# In a suspended group, a waiting post held up a later ban

- **Found by** a model testing on real processes.
- **How it showed.** The owner wrote a post, took a role, made the group private and banned a member. The ban waited until the suspension ended or the server restarted.
- **Cause.** `suspended` halted the whole live queue, so the edits behind the post were never answered. The order took them to be on their way, and had the ban wait for them.
- **Fix.** A suspension holds up only the edits that it is said of, as a seal does.
- **Test.** `order::a_ban_passes_a_suspension_though_a_live_post_and_a_change_to_private_wait_for_it`.
- **Cost.** Every live edit is sent again at each try, and not only the first run.
