# Posts were refused behind a rejected ban of someone who was banned already

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`, which brought it.
- **How it showed:** A ban was rejected as `not_permitted`, and its target was banned already. The posts behind it were refused, though they would have gained no reader.
- **Cause:** Only the host's reason was looked at, and the host checks the right first.
- **Fix:** Before it takes in such a rejection, the server asks the host where that person stands. The posts go if a reply that is not stale says banned, or for a removal, no member.
- **Test:** `failed_closings::even_if_the_host_gives_another_reason`.
- **Cost:** One call for each rejected ban or removal that has texts behind it, one after another.
- **Limit:** If the host is out of reach when the rejection comes, the posts are stopped, since nothing shows that they are safe. That is [a known issue](rejected-about-stops-posts.md).
- **A second try.** At first the server gave up after 15 s without a confirmed answer, or if the link dropped, so an outage stopped the posts for good. A model reviewing the tests saw that. Now the posts wait until the host answers: `failed_closings::and_however_long_the_host_takes_to_confirm_that`.
