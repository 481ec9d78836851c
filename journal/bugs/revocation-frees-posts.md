# Revoking the device that queued a ban frees the posts behind it

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`.
- **How it shows:** Offline, an owner bans someone on a laptop, posts on a phone, and revokes the laptop. The ban is rejected as `key_revoked`, and that member reads the post.
- **Cause:** `Order::closing` counts a ban only while it can still be saved, since no edit may wait for a revoked device's.
- **Not fixed, and not tried.** The posts could be refused at the revocation, without waiting. A thief's ban would then cost the owner a `resend`.
- **Test:** the story of the same name, an expected failure.
