# Open: a carrier delivers a post that its author's device has given up

- **Found by** a model fixing [posts behind a rejected ban](rejected-ban-frees-posts.md), as a limit of that fix.
- **How it shows.** A member bans someone on one device and posts on another, which gives the post to a carrier before it has the ban. The ban is rejected and the post is listed as `refused`, but the carrier gets it saved.
- **Cause.** A device stops a post only in its own outbox. The host does not hear of that.
- **Not tried.** The device could abandon the post at the host, as `resend` does. That only shortens the race, since the carrier may reach the host first.
  It would also need an edit to be signed in the transaction that stores the rejection, for every stopped post, since any of them may be with a carrier or another device.
- **Test.** The story of the same name, an expected failure.
