# The retraction of a housemate's post was saved, and took nothing down

- **Found by:** a model testing the clients and connectors.
- **How it showed:** Offline, `retract --group` without `--as` was queued for another resident's queued post. It ended
  as `saved`, and the post was shown.
- **Cause:** A retraction names only the post's id. It overtook the post, so the host could not tell whose that was.
- **Fix:** A retraction that cannot be checked is refused if the address names another owner.
- **Test:** `a_retraction_of_a_housemates_queued_post_is_refused`.
- **Cost:** None.
