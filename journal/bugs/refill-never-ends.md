# A replica with a small disk filled it with copied bodies, for ever

- **Found by:** a model testing the fix for copying cached bodies.
- **How it showed:** A rebuilt node wrote over 400 MiB every 30 s. With another node down, no write was saved.
- **Cause:** Copying ignored free space, and began again after each failed write.
- **Fix:** It stops at 320 MiB free, holds up no move from then on, and goes on at 640 MiB.
- **Test:** `copying_leaves_the_log_its_room_and_goes_on_once_there_is_more`, which needs root.
- **Cost:** What does not fit is not copied.
