# A view that nothing followed stayed on disk

- **Found by:** a model testing personal servers.
- **How it showed:** After an interrupted `follow`, or the removal of a group's last resident, retracted texts stayed for good.
- **Cause:** A hang-up cancelled `follow` between asking for a view and keeping its seat. No start looked for views without a reader.
- **Fix:** `follow` begins as a task of its own, like every other method. A start erases each stored view that nothing follows.
- **Test:** `a_start_erases_a_stored_view_that_nothing_follows`.
- **Cost:** None.
