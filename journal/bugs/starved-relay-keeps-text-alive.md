# Behind a starved relay, an unwatched personal server kept a retracted text for 40 to 55 s

- **Found by:** [`starved-relays.toml`](../late-host.md#what-is-left-a-relay-that-is-itself-starved).
- **Cause:** A view gave up its bodies only after it was told `#late`. A starved relay seldom got to say that. Each move to another relay also began the count anew.
- **Fix:** The rule now fails closed. A view that nobody watches gives up its bodies after 26 s without a confirmed head, across all connections, unless its server is silent or reports an outage.
- **What is left:** A relay that falsely reports an outage is left for another, as before. The text stays until that move has worked, and the view is marked stale.
- **Tests:** `servers_that_talk_and_hold_a_retraction_back_without_a_word_keep_no_text_alive`, and `texts_outlast_an_outage_a_dead_line_and_time_offline` for the other side.
- **The load tool** now counts such a view as having erased the text, from the moment that it gives up its bodies until it is fresh again.
