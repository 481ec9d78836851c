# A relay on a slow line gave a retracted text

- **Found by:** a model testing the core against the promises.
- **How it showed:** The reply came 45 s after the retraction. With over eight readers it was not even marked stale.
- **Cause:** A late reply was only marked, and the call that a crowd shares was not judged by its age at all.
- **Fix:** The door ages every reply from upstream: it is stale after 10 s, and loses its bodies after 25 s.
- **Test:** `a_reply_that_was_long_on_its_way_turns_stale_and_then_loses_its_bodies`.
- **Cost:** A call that takes over 25 s between a relay and its node brings no bodies, so the reader must ask for fewer.
