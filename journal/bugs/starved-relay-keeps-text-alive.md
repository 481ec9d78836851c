# Behind a starved relay, an unwatched personal server kept a retracted text for 40 to 55 s

- **Found by:** [`starved-relays.toml`](../late-host.md#what-is-left-a-relay-that-is-itself-starved).
- **Cause:** A view gave up its bodies only after it was told `#late`. A starved relay seldom got to say that. Each move to another relay also began the count anew.
- **Partial fix:** A view that nobody watches gives up its bodies after 26 s without a confirmed head, across all connections, unless its server is silent or reports an outage.
- **Tests:** `servers_that_talk_and_hold_a_retraction_back_without_a_word_keep_no_text_alive`, and `texts_outlast_an_outage_a_dead_line_and_time_offline` for the other side.
- **The load tool** now counts such a view as having erased the text, from the moment that it gives up its bodies until it is fresh again.

## What is left

**The workload still misses its check.** Three runs with the fix had a slowest erasure of 49.6, 30.0 and 39.5 s. The first was an optimised build, and the others the tests' build. Each relay's sending threads ran for 14 s and waited for 170.
For the last two we listed every sample of over 30 s, of 4,307 in all:

| Late samples | What they were |
|---|---|
| 42 | Groups that were set aside. Those hold no text, but the tool times their summaries too. A member's own retraction on another device would be as late. |
| 8 | Views that were not set aside, and took 30 to 39 s. Two of them gave up their bodies, but too late. |

We did not find why those eight were spared. By the code there are three ways, and counting them is the next step:

- A relay that is silent for over 10 s counts as a dead line, so that time is left out.
- A starved relay can list a group as `unconfirmed` without saying `#late`, which passes for an outage.
- A view for which a caller waits counts as watched.

**A search index does not give up its words with the view's texts.** It erases a post only when the retraction arrives. This was read from the code, and the load tool's servers have no index.

A relay that falsely reports an outage is left for another, as before. The text stays until that move has worked, and the view is marked stale.
