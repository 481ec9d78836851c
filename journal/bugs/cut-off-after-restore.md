# A cut-off server got no verdicts or news from its peers after a restore

- **Found by:** a model testing peers.
- **How it showed:** A member who could reach only a carrier saw her edits stay pending, and her view stand still. Her post and revision were saved with no text until she reached the host herself.
- **Cause:** Nothing in a peer's session moved a server to a newer epoch. It dropped that epoch's frames and receipts, and gave no text to a taker who was ahead.
- **Fix:** It takes the epoch from a view that the host signed. Receipts then show which of her edits and which closings survived, and her texts travel again once all have.
- **Why it is narrow:** A new epoch cannot be taken back, so only a peer whom she added can bring it, and never by a trial's key. Under a seal the old view is kept, since it knows more than the new one.
  A server with several members would need the host's word on who may read a new view of a private group, so it keeps the old one too.
- **Wrong guess:** We had thought that a new epoch would stop her edits from travelling at all. It holds only what she sends herself.
- **Left:** A carrier brings no proof, so a lost edit of hers waits for the host, and her new texts wait with it.
- **What it opened:** An added peer with a stolen signing key, whose replacement she has not heard of, can sign a view of any epoch. She then names that epoch to the real host, which answers `busy` for good.
  Demanding a newer key with the epoch would shut out a recovery that keeps its key. The fix is to hold a peer's epoch as provisional, with its key's serial, and to drop it when a newer key signs a lower one.
- **Tests:** those in `e2e/cut_off.rs`.
