# Older posts stayed blank though their author had returned

- **Found by:** a model testing restores.
- **How it showed:** A newcomer could not read ten posts whose author had been back for a minute.
- **Cause:** The host fetched a body only when a reader asked while its owner was connected.
- **Fix:** A returning server offers its live bodies again, in the background.
- **Test:** `returning_servers_offer_their_live_texts_and_files_though_nobody_asks_for_them`.
- **Cost:** Each record comes back down its owner's line once.
- **More:** [refill](../refill.md) has the options that lost, and the wrong guesses.
