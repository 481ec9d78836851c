# `resend` could save an edit twice, and left out a ban's reason

- **Found by:** models, one reviewing changed tests and one testing reasons.
- **How it showed:** A device of 0.2.0 sent a rejected edit again, and did not sync. Another device sent it again too, and both were saved. A ban that was sent again had no reason.
- **Cause:** So old a copy does not name its first sending, and the search for one [had been deleted](resend-searched-for-old-copies.md). A reason is a second edit, which nothing copied.
- **Fix:** For an edit from before this release, of a member with other devices, `resend` asks the host for [the member's own edits](../fetching-own-edits.md) since the rejection's cause. It refuses if one has the copy's nonce or the same record, and also if the host cannot say. A newer edit needs no host, since no old device can have it.
  The last reason that was given for an edit is sent again with it.
- **Tests:** `resend_finds_the_copy_that_an_unsynced_device_of_an_old_release_has_made` and `a_ban_is_sent_again_with_its_reason`. The first needs the new table, so it cannot run against the earlier code.
- **Cost:** Such an old edit cannot be sent again offline, nor if the search takes over five seconds. Its member can write it anew.
- **What is left:** A device that still runs 0.2.0 can make a second copy afterwards. A server that was set up since does not know which imported edits are old.
