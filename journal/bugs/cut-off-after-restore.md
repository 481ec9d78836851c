# A cut-off server got no verdicts or news from its peers after a restore

- **Found by:** a model testing peers.
- **How it showed:** A member who could reach only a carrier saw her edits stay pending, and her view stand still. Her post and revision were saved with no text until she reached the host herself.
- **Cause:** Nothing in a peer's session moved a server to a newer epoch. It dropped that epoch's frames and receipts, and gave no text to a taker who was ahead.
- **Fix:** It takes the epoch from a view that the host signed. Receipts then show which of her edits and which closings survived, and her texts travel again once all have.
- **Why it is narrow:** A new epoch puts every verdict in doubt, so only a peer whom she added can bring it, and never by a trial's key. Under a seal the old view is kept, since it knows more than the new one.
  A server with several members would need the host's word on who may read a new view of a private group, so it keeps the old one too.
- **Wrong guess:** We had thought that a new epoch would stop her edits from travelling at all. It holds only what she sends herself.
- **Left:** A carrier brings no proof, so a lost edit of hers waits for the host, and her new texts wait with it.
- **What it opened:** An added peer with a stolen signing key, whose replacement she has not heard of, can sign a view of any epoch. She then named that epoch to the real host, which answered `busy` for good.
- **The second fix:** A peer's epoch is provisional, and is stored with its key's serial and the epoch before it. A greeting under a newer key takes it back: the peers' views go, and so do attestations of later epochs.
  The path for a new epoch then sends every edit again, and the host repeats or gives each verdict. A forged rejection would have ended an edit that the host never saw, so one with no proof left is pending again.
  Only the first and last proof of an edit are kept, so a provisional one may not take the place of either.
- **Options that lost:** Demanding a newer key with the epoch would shut out a recovery that keeps its key. Yielding to any greeting would let a host that went back in time talk her out of the proof that halts it.
  Yielding only to a lower epoch misses the thief who guesses the next one: after a real restore she would keep his `saved` for edits that were lost.
- **The third fix:** A review forged receipts of the true epoch, which needs no view. The member's server kept the thief's `saved` after the key was replaced, so her post was never sent.
  It already asked the host about every verdict under a new key, and passed over those that the host lacked. It now sends them again. A proof by the present key is left alone, since that halts a host which went back in time.
  The first version of that passed its test twice, and then failed 10 of 20 runs. It kept a forged number if a carrier had delivered the edit meanwhile, and it read the present key from the disk, which can lag behind the greeting.
  A forged rejection with no proof of this epoch stayed, since it looks like a true one that a restore lost.
- **The fourth fix:** Every true receipt for a rejection has such a proof, so one without it is no longer believed. A forged rejection can now stay only if a disaster comes before she meets the host under its new key.
  It then has the same bytes as a true one that was lost.
- **Still true:** Until the operator replaces the key, its thief can halt the host, by this way or directly.
- **Tests:** those in `e2e/cut_off.rs`.
