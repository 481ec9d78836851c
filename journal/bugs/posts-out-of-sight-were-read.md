# Posts that were never in sight counted as read

- **Found by** a model that used the web app in Chromium.
- **How it showed.** Opening a thread read all 40 of its replies, and opening a channel on a phone read 13 posts that did not fit. A mention among them was never seen. The same happened to all that an open channel caught up on after an outage.
- **Cause.** The server guessed what was in sight: a whole thread, or up to 20 posts at a channel's end.
- **Fix.** It no longer guesses. The browser says which posts of a thread it has shown, as it already did for a long backlog, and a post must be half in sight to begin with. The server takes that from every question, even one that a newer question overtakes, since a member can leave at once.
- **Found since,** by a model that tried to break this. The slack for a step of scrolling outlasted its backlog, and keeping up outlasted a sleeping browser. The first now covers only posts that were on the page, and the second ends after four seconds with no rendering.
- **Test.** `unread.test.js`: "a few unread posts that do not fit…", "a reply that is out of sight…" "what an open channel catches up on…" and "what comes while a tab is hidden…", and `mentions::what_comes_while_a_browser_sleeps_stays_unread`.
- **Cost.** A short backlog is read one round trip later, and one that does not fit stays unread until it is gone through or marked.
- **What is left.** While a member watches the end of a fresh channel, all that arrives is read, even a burst that is taller than the screen. Otherwise nobody could keep up with a busy channel.
