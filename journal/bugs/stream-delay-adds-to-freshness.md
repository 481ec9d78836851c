# A `follow` stream could lack an entry for 15 s with no stale mark

- **Found by:** a check on a busy machine, in which a stream had neither an entry nor the mark 12 s after that entry was acknowledged. That was once in 18,833 samples.
- **Cause:** The stream took its freshness from the view, which may be 10 s behind, and allowed its own listener 5 s more. It also looked at the view only when a line came, or after those 5 s.
  This was found by reading. The sighting was not repeated, so it may have had another cause too.
- **Fix:** A stream is fresh only by the confirmations whose entries it has passed on, and it wakes when the last of those runs out.
- **Test:** `a_listeners_delay_does_not_add_to_the_ten_seconds_of_its_view`.
