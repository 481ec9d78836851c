# Other people's leavings used up the room for retractions

- **Found by:** a model testing personal servers under disk faults.
- **How it showed:** After some 3,000 leavings in private groups, a server with a full disk stored no verdict and erased nothing.
- **Cause:** The host's words on closings were written from the reserve.
- **Fix:** Without room, the server notes only that it must ask again.
- **Test:** `on_a_full_disk_other_peoples_leavings_take_none_of_the_reserve`.
- **Cost:** Until there is room, that server cannot show those closings to a seal.
