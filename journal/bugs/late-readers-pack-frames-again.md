# A relay packed an old frame anew for each late reader

- **Found by:** profiles of a relay in [the whole network](../whole-network.md#four-runs-and-none-carried-it). Packing took 0.10 of a core in calm, and 0.28 once its readers were late, at fewer entries a second.
- **Cause:** A frame of over 30 s kept no message, since few were expected to want it. Behind a full relay many do, and so does every server that returns. The profile cannot tell these frames from others, so their share of that time is not known.
- **Fix:** Such a frame keeps the last message that was made of it. That is at most one more copy of each frame that somebody has asked for.
- **Test:** `late_readers_of_an_old_frame_share_one_message_until_a_body_leaves_it`.
