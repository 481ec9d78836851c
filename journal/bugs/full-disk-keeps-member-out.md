# On a full disk nobody could sign in to retract

- **Found by:** a model testing personal servers under disk faults.
- **How it showed:** Every sign-in was refused with 507.
- **Cause:** A session needed a row on disk.
- **Fix:** A session that finds no room is kept in memory.
- **Test:** `on_a_full_disk_a_member_can_sign_in_again_and_again`.
- **Cost:** Such a session ends when the server stops, and gets no notifications.
- **What did not work:** Writing it from the reserve would have let sign-ins use up the room for retractions.
