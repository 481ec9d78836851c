# A search index kept a text's words while its server had no news

- **Found by:** [reading](starved-relay-keeps-text-alive.md#what-the-second-fix-left).
- **Cause:** A view gave up its texts after 26 s without news, but the index waited for the retraction itself. And a busy group with an index counted as watched, so its view gave up nothing either.
- **Fix:** Only a look spares a view's texts. When they go, the index is discarded, and the next search begins another. That costs a search's first minutes again, but only when somebody searches.
- **Tests:** `a_search_index_gives_up_its_words_when_a_server_talks_and_brings_no_news`, and `a_busy_group_whose_every_entry_is_needed_keeps_no_text_alive_either`.
