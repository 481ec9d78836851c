# After a lost exchange of names, a post for a private channel was saved in an open one

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** An open channel gave up its name, and a private one took it. A restore lost both renamings. A member posted by that name before they were back, and anyone could read the post.
- **Cause.** [The earlier fix](lost-private-channel-leads-to-the-open-log.md) doubted only the names of private channels that were lost whole, and the restored view overwrote the name that it had noted.
- **Fix.** The table `seen_names` keeps the newest name of each private channel and role, with the edit that gave it. A new epoch replaces a row only by that edit or a later one. Until then a write refuses the name, unless it has been given since to another private channel or role.
- **Test.** `private_logs::a_lost_renaming_leaves_a_name_in_doubt_until_it_is_back`, and the table's own test.
- **Cost.** The personal server's format rises to 14. If the lost edit never returns, the open channel that has the name must be given by id. A device that never saw the name cannot doubt it.
