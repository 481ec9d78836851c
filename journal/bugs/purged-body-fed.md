# A purged text was sent to new followers for 30 seconds

- **Found by:** a model testing retractions.
- **How it showed:** A node and a relay both sent it to somebody who began to follow 13 s after the purge.
- **Cause:** A purge is no entry, so nothing took the body out of a feed's frames.
- **Fix:** A purge or a suspension closes the group's feed, and a relay that is told so closes its own.
- **Test:** `a_purge_or_a_suspension_empties_the_feeds_of_a_node_and_of_chained_relays`.
- **Cost:** That group's readers follow again. A relay that is cut off just then can still send the frame for 30 s.
