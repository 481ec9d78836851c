# A crowd's calls for bodies shared one size limit

- **Found by:** a model checking a record of clients against the promises.
- **How it showed:** Five calls through a relay, each well within the limit, brought 418 of 1,000 cached bodies, with no error.
- **Cause:** Calls were joined by their number of references alone, and the one reply was cut.
- **Fix:** If the bodies that a joined reply lacks could have taken it past its size, each reader asks by themselves.
- **Test:** `calls_of_a_crowd_that_each_fit_a_reply_are_each_answered_whole`.
- **Cost:** A joined call that lacks over 128 bodies is made again by each reader.
