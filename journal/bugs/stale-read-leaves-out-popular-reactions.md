# A stale read left out reactions that over 32 members gave

- **Found by:** the checker, [in seed 930012](../checking-0.3.0.md).
- **How it showed:** In a group with a ban that hides posts, a post's most given reaction was missing from a stale read, which said nothing of that.
- **Cause:** A post lists 32 givers. Whether a banned member is among the rest is on another page, and without that page the reaction was left out.
- **Fix:** The count is then the least that it can be, and the post says `uncounted`. The command line says that there may be more, and the web app shows a plus. A reaction that only banned members may have given stays hidden.
- **Test:** The offline read in `whole_reads.rs` no longer accepts an empty list.
- **Cost:** None.
