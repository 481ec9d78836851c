# "@Wren Potter" mentioned Wren in a large group

- **Found by:** a model reading the code.
- **How it showed:** Wren got a badge for a post to Potter, who was not among the first 128 members.
- **Cause:** Only those members' names were fetched, and a name that was not held counted as nobody's. A list of names was also cut at 256 pages.
- **Fix:** A tab goes through all pages of names, and keeps those names that begin with its member's. It fetches a page again only when that has changed.
- **Test:** `a_late_channel_has_its_marks_and_a_late_members_longer_name_is_no_mention`.
- **Cost:** In a group of over 128 members, the first post that seems to mention a member fetches up to 1,024 small pages, in 22 calls.
