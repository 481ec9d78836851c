# The web app left out the newest match, and the words after a carriage return

**Found by** a model testing the web app, in `search-not-newest` and `lone-return-hides-text`.

**The causes:** a search stopped at 50 matches, though another channel's page held newer ones. The Markdown parser took a line that began
with a carriage return for a blank one.

**The fixes:** a search stops only at a page that is older than its 50th match. Line ends are made alike before parsing. Neither has a cost to speak of.

**Tests:** "a search with too many matches keeps the newest" in `reading.test.js`, and `a_lone_carriage_return_hides_nothing`.
