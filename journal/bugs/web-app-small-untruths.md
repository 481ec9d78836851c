# Some of the web app's counts, names and headings were untrue

- **Found by** a model trying the web app as a new user.
- **Tests:** one for each row in `truth.test.js`.
- **Cost:** `group list` gives no name for a private group that its founder has left, as it does for any other member who has left.

| How it showed | Cause | Fix |
|---|---|---|
| A post said "2 replies" after both were retracted. | The group's count never falls. | A page takes off the retracted and hidden replies that it finds. `read` still gives the group's count. |
| "New" stood above a blocked person's post, or one's own. | It stood at the read mark. | It stands at the first post from there that counts as unread. |
| A founder who had left a private group saw an older name. | With no view, the name came from their own edits, and replaced the last one seen. | Their own edits name it only if no name was ever seen. |
| A link for another device named a newcomer by the end of their DID. | A local name has only ASCII letters. | The link and the menu show the name that they signed up with, if it has others. |
| With the host down, a good invite was headed "You cannot join with this link". | Every failure had one heading. | A server's failure has its own. |
| "Retract all my posts" said nothing if none was left. | Only edits were reported. | It says so. |
| It said "Saved" by the last 1,000 retractions alone. A model testing the clients gave this lead. | One call asks about no more. | It asks in parts. |
| A used invite for one showed "1 use left" in an open group. | The count is right: a join takes a use only if it needs the invite, which would still admit someone once the door is shut. | The page says why. The rules are unchanged. |

A signed-up member has no name in a second group, and that stays. A display name belongs to one group and is in its log for good, so copying it unasked could give away what they meant for the first. The menu offers "Set your name".
