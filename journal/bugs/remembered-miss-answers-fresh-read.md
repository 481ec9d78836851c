# A fresh read called a post unavailable though its owner was back

- **Found by:** a model reading the project's own records.
- **How it showed:** For a quarter of a second after any reader's miss, others were told the same.
- **Cause:** Readers share a search for a body, and also shared one that had begun before they asked, or had ended.
- **Fix:** What such a search found is still shared. If it missed a record, those readers share a new search, which begins after they asked.
- **Test:** `a_read_that_begins_after_the_owner_is_back_is_not_answered_by_an_earlier_miss`.
- **Cost:** Such a read waits up to 50 ms for the next search, and may wait twice for an owner who is connected but silent. One missing text can cause 20 searches a second in place of 4.
