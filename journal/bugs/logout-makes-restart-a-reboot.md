# A logout made the next restart count as a reboot

- **Found by** a model, with a story.
- **How it showed.** systemd deletes a user's files in `/dev/shm` when they log out. A later restart beside a dead node then stopped every shard.
- **Cause.** The live `last-run` was opened once, and nothing saw that it had lost its name.
- **Fix.** The node looks every second and when it stops, and copies the open file back under the lock that writes take. A node that is killed within that second still counts as rebooted, which is the safe side.
- **Test.** `a_restart_is_no_reboot_though_the_note_in_memory_was_deleted_under_the_node`.
