# `resend` posted twice if the other copy was far back

- **Found by:** a model reading the callers of a view's look-ups.
- **How it showed:** A device of an earlier release sent a rejected post again, to another channel. After a page of later posts, a device that had not synced sent it too.
- **Cause:** The host knows only the copies that name their first sending. For the others, the device searched the newest pages of 64 channels, and took a miss for "no".
- **Fix:** It has the host list the member's posts since the entry that caused the rejection, or else all of them, and sends nothing if that breaks off.
- **Test:** `so_it_does_far_back_in_another_channel_where_an_earlier_release_has_put_it`.
- **Cost:** For a member with several devices, one call for each 65,536 entries.
- **What is left:** As the manual says, a device of an earlier release can still make a second copy, and one that is offline cannot look for that device's.
