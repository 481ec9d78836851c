# The web app lost the member's place in lists, threads and texts

- **Found by** a model trying the web app as a new user.
- **Tests:** one for each row, and two for the first, in `places.test.js`.
- **Cost:** a tab remembers what up to 100 entries of its history showed. A reload still forgets a search.

| How it showed | Cause | Fix |
|---|---|---|
| Back forgot a search, and the chosen pinned list. | Neither is in the address. | The tab keeps them in memory, under a random id in the history. Putting them in the address lost, since a browser writes that to disk. |
| One's own reply in a long thread was out of sight. | Sending scrolled only the channel. | It scrolls the pane that was written in. |
| After a search's hit, ↑ went elsewhere. | It took the window's last post. | It takes the hit if that is in sight, or else the last post in sight. |
| `P` did nothing on a post with no header. | The key presses the header's button. | Such a post has a hidden one. |
| Enter after Home put a name at the start of the text. | Offers followed the text, and not the cursor. | They are fitted to the cursor before each key and after each move. |
