# `follow` printed a retracted text under a fresh mark

- **Found by:** a model testing personal servers under pauses.
- **How it showed:** A server that woke from a freeze said that it was fresh, printed a post that had been retracted 32 s before, and only then said stale.
- **Cause:** Each beat repeated the listener's last mark, and a frame's entries went out before the mark that covered them.
- **Fix:** `views/follow/marks.rs` works out every mark as its lines leave, from the view's clock, and puts a stale one first.
- **Test:** `a_server_that_wakes_says_stale_before_anything_else`.
- **Cost:** Each stream looks at its view once a second, also without `beats`.
