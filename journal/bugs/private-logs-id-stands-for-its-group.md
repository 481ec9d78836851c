# A private channel's id made its whole group public

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** `group set ID --public true`, with the id of a private channel's log, opened the group. `leave ID` and `remove ID` put people out of the group, where only the channel was meant.
- **Cause.** For every change that a private log does not take, the personal server put the group's id in its place, and said nothing.
- **Fix.** Such a change is refused. Reads, and `group confirm`, which only vouches for a device, still find the group from the id.
- **Test.** `home::private_logs::a_private_logs_id_never_stands_for_its_group`.
- **Cost.** A program that banned or invited by a log's id must name the group.
