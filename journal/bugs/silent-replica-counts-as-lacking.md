# A replica that had not answered counted as lacking a text

- **Found by:** a model testing the nodes. [An earlier fix](fresh-read-lacks-stored-texts.md) had left it.
- **How it showed:** A node came back over a link with a round trip of 2.2 s. Its fresh replies called posts `unavailable`, though both other replicas had them.
- **Cause:** A search was sure if a majority could be asked, whether or not it answered. No answer, another epoch, a busy reader and too many searches all looked like an empty answer.
- **Fix:** An answer and its absence have different types, and a search is sure only once a majority of the voters has answered. A replica that has the text in its journal, or cannot look, says that it may have it.
- **Test:** `a_text_is_not_called_unavailable_while_the_other_replicas_do_not_answer`.
- **Cost:** A reply that lacks a text is `stale` more often, while most replicas are slow or quiet.
- **Left at first:** A replica that was emptied counted in that majority. [That is fixed too](emptied-replica-counts-as-lacking.md).
