# A crash took back what `follow` had printed

- **Found by** a model testing leaks and erasure.
- **Showed as:** After a kill, the view was before a retraction that had been printed, and showed the text.
- **Cause:** `follow` printed at once, and the view was written up to a second later.
- **Fix:** `follow` writes the view first, as `read` does, and so do `audit-log`, `requests` and `save`. It then rests for three times as long as that took, at most half a second, and gathers entries meanwhile.
- **Test:** `retracted::a_crash_takes_back_nothing_that_follow_has_printed`.
- **Cost:** Each line waits for a write of the whole view, and a followed group's view is written more often.
- **Also:** Storing only the number was dropped: the view could then not be read offline after a crash. The web app's pages and `group list` still do not wait.
