# Someone who had left a group had no way in to retract

- **Found by** a model that used the web app in Chromium.
- **How it showed.** A member posted, left, and lost their server. Their phrase then met "Nobody on this server has that phrase", while the post still showed.
- **Cause.** An account was brought only for a current member of a group that takes sign-ups.
- **Fix.** It is also brought for anyone who has a post that is not retracted in one of that group's logs. A row alone would not do, since a stranger gets one by asking to join, and would then have an account with no invite. Only the member's own key can list their posts, so that is checked after they have granted one.
- **Test.** `accounts.test.js`: "someone who is out of the group…", with a leaving and with a ban from a private channel, and "someone who has only asked to join…".
- **Cost.** A banned member with a post can take one of the server's places, until the operator removes them. Someone with no post is refused only after they have agreed to move in.
- **What is left.** A server that has no place left refuses them, as it does members.
