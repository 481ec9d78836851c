# The web app left private channels out in four places

- **Found by** a model that used the web app in Chromium.
- **How it showed.** A hiding in a private channel was in no audit log. A moderator outside the channel was not given a reported post's address. A moderator could not take a lower role for themselves, and so was shut out of their own channel. A post that came after its author had lost the role was told "You are not a member of this group".
- **Cause.** Each was written for a group with one log. A member's dialog had buttons only for those of a lower rank, though the rules let anyone who manages roles take a lower one.
- **Fix.** The audit log has a tab for each private channel, a report that cannot show its post has the address, one's own dialog has the roles, and that rejection has its own sentence.
- **Test.** `private.test.js`, its last four stories.
- **Cost.** None.
