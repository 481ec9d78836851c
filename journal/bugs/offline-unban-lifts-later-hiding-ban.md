# An offline unban lifted a later ban that hid posts

- **Found by:** a model testing the fix for offline unbans, which caused it.
- **How it showed:** A moderator had banned someone. Offline, he banned them again and took that back. The unban lifted the owner's later `ban --hide-posts`.
- **Cause:** A hiding ban on top of another's no longer made its author the imposer, so the moderator's needless ban was not noted.
- **Fix:** Every saved ban names its imposer.
- **Test:** `known-issues/stories/kept/offline-unban-lifts-later-hiding-ban.py`.
- **Cost:** None.
