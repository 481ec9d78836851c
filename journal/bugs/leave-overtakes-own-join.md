# A member who had left was put back by her earlier join

- **Found by:** a model testing personal servers.
- **How it showed:** The join waited for an invite, and her later leaving passed it.
- **Cause:** A join by someone who is in already held up nothing.
- **Fix:** A leaving or a hand-over waits for such joins.
- **Test:** `a_leaving_does_not_overtake_its_authors_needless_join`.
- **Cost:** If the invite never comes, she must abandon the join before she can leave.
