# A former member's post stayed blank if its unhiding was old

- **Found by:** a model testing members' records.
- **How it showed:** A post was hidden and shown again while its owner, who had left the group, was away. After 70,000 more entries their server came back, and the post stayed blank.
- **Cause:** The host looked for unhidings in the newest 256 pages of the audit log only.
- **Fix:** It no longer looks for a reason. It asks a former member for each of its holes that is theirs.
- **Test:** `a_former_member_is_asked_for_a_missing_text_though_no_recent_unhiding_names_it`.
- **Cost:** The first former member who asks has a replica read the entry of each hole in that group. It keeps the authors, as a bitmap for each.
