# `resend` failed without a majority, and could still post twice

- **How it showed:** For a member with two devices, `resend` failed while a node answered but had no majority. With no host in reach it queued the copy, which could be a second one.
- **Cause:** The host saves an edit and its copies at most once, since each copy names the first sending. Copies by 0.2.0 and earlier do not, so `resend` searched the log for them. That search needed the host, and was skipped offline.
- **Fix:** `resend` relies on the host alone, and the search is deleted. A personal server states the version of its rules when it meets another, and refuses an older one. The code that chose what an older peer could read went too.
- **Tests:** `a_member_with_two_devices_can_queue_a_copy_while_the_host_has_no_majority` and `a_peer_of_an_older_release_is_refused`. The three tests of the search are deleted.
- **Cost:** A member must upgrade all their devices before they sync again. A copy that an old device made before its upgrade is found once the devices have synced, or if the post is in a page that is held.
