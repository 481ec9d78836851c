# Posts were refused behind a rejected ban of someone who was banned already

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`, which brought it.
- **How it showed:** A ban was rejected as `not_permitted`, and its target was banned already. The posts behind it were refused, though they would have gained no reader.
- **Cause:** Only the host's reason was looked at, and the host checks the right first.
- **Fix:** Before it takes in such a rejection, the server asks the host where that person stands. The posts go if a reply that is not stale says banned, or for a removal, no member.
- **Test:** `failed_closings::even_if_the_host_gives_another_reason`.
- **Cost:** One call for each rejected ban or removal that has texts behind it, one after another.
- **Limit:** If the host is out of reach or cannot confirm its answer, the posts are stopped, since nothing shows that they are safe.
