# Small faults of the web app

**Found by** models that used it in Chromium. The tests are in `details.test.js`, unless a row names another file.

| How it showed | Cause | Fix |
|---|---|---|
| The questions before "Ban and hide" and a handing over left out reports and private channels. | They were older than those. | They name them. |
| A rejected change to a channel's limits showed only in the outbox. | No page listed it. | The channel does, as for a renaming or a closing. |
| Closing a report offline had no mark (`reporting.test.js`). | The card showed no pending edits. | It does. |
| A reason's box took 500 characters, and a rank's took 0. | A browser counts characters, and the limit is in bytes. | Both are refused in their boxes, and the text stays. |
| A name that shows nothing was refused only after the phrase. | Only the last step checked it. | The first does too. |
| Saving a revision with no change marked the post as revised, and a blank one left an empty tray. | Both were sent. | Neither is, and the tray keeps no blank text. |
| A pinned post offered no Unpin. | Only the page of pins did. | Its menu has one for each list. |
| Completion stopped at a space (`spelling.test.js`). | It took one word. | It takes four. Enter after a space still sends. |
| A member who opened their invite again landed on "Add a group". | The page did not look at the invite. | It leads to the group. |
| The loser of a race for an invite, on another server, got an account in no group. | The join's verdict was ignored. | A new account whose join is rejected is removed, and the newcomer is told. |
| Members with only a browser read `hearth web` and "os error 104". | Errors were shown as the command line has them. | Pages leave out the system's words and the commands. |
| A group's pages had no Sign out. | It was only in the member's own sidebar. | Both have it. |

**Cost.** The loser of a race needs a new invite and new words.

**What is left.** A verdict that takes over five seconds still leaves the loser an account, which shows the rejection. A refused call's toast, and an edit's reason in the outbox, can still name a command.
A reload empties the search box on purpose: whatever outlasts a reload is on the browser's disk, and a search's words may be those of a post that is retracted later.
