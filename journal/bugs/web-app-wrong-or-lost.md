# Eleven faults of the web app, and five rules

They were met by using the app in Chromium as a newcomer would. Each has a browser test.

| What was wrong | Cause | Rule |
|---|---|---|
| Revisions, reactions, bans and settings looked saved in an outage. | Each row decided for itself, and an edit that was sent but unanswered was hidden, to avoid flicker. | Every action has a `Subject`, and whatever shows a subject marks its pending edits. The page's bar counts all of them, so one that no row shows is not lost. Flicker is the style sheet's business: a mark takes no room for 0.4 s. |
| Letters ran shortcuts after a revision or a reaction. | The focus went back to the post, where letters are commands. | Whoever is done with a post gets the box back. |
| Unread posts were cleared unseen. | "The window reaches the end" stood for "the member has read it all". | The mark does not jump over posts that were never on the page. |
| A search looked complete, and old versions looked current. | The page gave results without their scope. | It counts what it searched, and a replaced version says so. |
| The wrong group could be erased, and an open group founded, with no fair question. | A default choice, and names compared byte by byte. | Nothing destructive is preselected, and every choice has the start of its id. |

## What lost

- **Returning the cursor when the server's next page closes the dialog.** For one round trip the letters still go into the old revision. So the Revise and React dialogs
  close at the press, and a text that the server then refuses goes to the tray.
- **Clearing the badge, and keeping a bar for the visit,** as some chat apps do. A phone reloads unasked, and the way to the mention would go with the tab. Holding the mark keeps it on disk.
  The price is a press of "Mark all read" for someone who does not care. Up to 20 posts, about a screen or two, are still read by seeing the end.
- **Telling look-alike names apart by a table of confusable letters.** It would need that table, and still miss pairs. Showing the id always is shorter.
- **An index for older posts.** It would be one more copy for a retraction to erase. A sweep passes them through the view, 256 at a time, and the tab keeps only the places of matches.
  Each is fetched and matched again when it is shown, so a retraction or a revision needs no code of its own.

## Two that had been seen once

Neither sighting left a record, so these are causes that give the same symptom, and may not be the only ones.

- **A search missed a recent post.** It read only what the view held, and a view fetches the newest posts of just 16 channels, a moment after it begins. A search now fetches the newest 50 of every channel.
- **A page showed counts from two moments.** A rendering takes the view's lock many times, so that a costly page does not hold up the group. With 400 replies pouring in, a post said 79 replies beside a thread that said 81.
  Three first tries showed nothing, probably because the page followed the channel's end and the post left it. The thread is now counted once for both. A copy of the view for each rendering would cure the whole kind,
  but is megabytes up to ten times a second for each tab. Other parts of a page can still be one rendering apart.

## One more, found under load

A new test of withdrawing a request failed 5 times in 35 with five copies on three cores. The outbox showed a `join` where a `leave` was pressed. The page matched buttons by their
position, so when another appeared before it, the one under the pointer became that other. Buttons are now matched by the kind of change that they ask for.
