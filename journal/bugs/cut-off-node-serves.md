# A node that was cut off served retracted text with no bound in time

- **Found by:** a model testing retractions.
- **How it showed:** 45 s after a retraction was acknowledged, a new reader of the cut-off node was given the text.
- **Cause:** One confirmation by a majority was good for ever, for a replica and for a feed.
- **Fix:** It counts for 25 s from when it was asked for, on a clock that counts sleep. It is renewed after 8 s, unless a reader has renewed it.
- **Test:** `a_node_that_is_cut_off_gives_no_body_after_30_seconds_nor_does_its_relay`.
- **Cost:** The host gives no texts during a longer outage. An idle shard or feed costs one confirmation every 8 s.
- **What failed:** Confirming only on demand would leave an idle feed's next frame without its body, so the renewal is periodic.
