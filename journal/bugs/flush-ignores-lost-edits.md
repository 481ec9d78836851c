# `flush` exited with 0 while an edit was lost

- **Found by:** a model testing the clients and connectors.
- **How it showed:** An owner went offline on that word, and a post that she had hidden showed again.
- **Cause:** It listed only the pending edits.
- **Fix:** It lists the lost ones too.
- **Test:** `flush_is_pending_while_an_edit_is_lost`.
- **Cost:** `flush` exits with 4 until such an edit returns or is abandoned.
