# A group that was joined again vanished after a ban

- **Found by:** a model testing personal servers.
- **How it showed:** It left the list as if it had been forgotten once more.
- **Cause:** Joining only masked the flag.
- **Fix:** A standing inside the group clears it, in memory and on disk.
- **Test:** `a_group_that_was_forgotten_and_joined_again_is_listed_after_a_ban`.
- **Cost:** None.
