# Turning approval on could lift a join limit that its author had not seen

- **Found by** a model reviewing [the door's second fix](door-still-opens.md).
- **How it showed:** one `setDoor` that turned approval on and raised the limit replaced another moderator's newer limit, with no conflict.
- **Cause:** any edit that turned approval on was exempt from the check of what its author saw.
- **Fix:** it is exempt only if it loosens nothing, or if a seal waits for it.
- **Test:** `shutting_the_door_lifts_no_unseen_limit`, which failed without the fix.
- **Cost:** such an edit meets a conflict, and must be sent again.

One expected failure nearby was itself wrong. It wanted an earlier release to make a group private and leave it open, after another key had turned approval off.
An owner who had been offline since approval was on signs the same bytes, and saving those is [the original leak](two-changes-open-a-door.md). The rejection has a reason, and holds back the posts behind it.
The test now demands that rejection, and shows the two edits with which such an owner gets there.
