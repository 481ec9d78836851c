# Open: a cut-off server gets no verdicts or news from its peers after a restore

- **Found by:** a model testing peers.
- **How it showed:** A member who could reach only a carrier saw her edits stay pending, and her view stand still. Her post and revision were saved with no text until she reached the host herself.
- **Cause:** Nothing in a peer's session moves a server to a newer epoch. It drops that epoch's frames and receipts, and gives no text to a taker who is ahead.
- **Fix:** None was written, for lack of time to test one. A view that the host signed could be taken as a greeting is. But a new epoch makes every saved edit pending, and holds all sending until those have been
  brought back with their proofs, which no carrier can do. So the member's new edits would then not travel at all. And her texts must be kept back until she knows which closings the host lost.
- **Test:** `cut-off-after-restore`, among the known issues.
