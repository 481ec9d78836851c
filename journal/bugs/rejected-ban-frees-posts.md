# Open: a rejected ban stops no post behind it

- **Found by:** a model fixing the order of edits.
- **How it showed:** A moderator who had lost their role banned someone offline and then posted. The ban was rejected, and the post was saved for that member to read.
- **Cause:** Any verdict on a ban frees the edits behind it.
- **Fix:** None yet. The rule for a rejected change to private would refuse posts after every mistaken ban.
- **Test:** `rejected-ban-frees-posts`, among the known issues.
