# A post that was abandoned offline was published

- **Found by:** a model testing the clients and connectors.
- **How it showed:** In a group that was founded offline, the post was saved and its abandonment met `no_change`.
- **Cause:** Both were sent, and the abandonment only usually arrived first. Here it came before the founding, and was
  put off.
- **Fix:** An edit is held until its pending abandonment has a verdict.
- **Test:** `a_post_that_is_abandoned_in_a_group_founded_offline_never_leaves`.
- **Cost:** The edits that are chained behind it wait one more round trip.
