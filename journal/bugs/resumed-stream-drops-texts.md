# A resumed stream dropped texts in silence

- **Found by:** a model reviewing `follow --after`, first by reading and then with real processes.
- **How it showed:** A bot resumed over 3,000 posts of 9 KB and stalled for 45 s. It got 2,886 texts. Another stalled while 17,000 other posts were retracted, and got 75 of 600. Neither was told, and both streams ended fresh.
- **Cause:** Resuming reuses the rules for a live frame that lacks a body, which is rare, but every resumed entry lacks one. Those rules give up after 30 s, or with 128 frames waiting, whoever is slow.
  And a late line loses its text if the list of withdrawals no longer reaches back to it. A live reader that far behind is nearly always told `skipped` anyway. A resumed one fetches the gap, and so was not.
- **Fix:** The reader's own time does not count against a missed entry, and frames that pile up are dropped and fetched in their turn. Whoever drops a text in doubt says `skipped`.
  Each entry that lacks a text which may still stand has `text_missing`, so a bot can tell that from a withdrawal.
- **Also found:** A personal server of an earlier release ignored `after`, and the command printed a fresh stream from the head. It now fails. A stream went on, stale for ever, after a group that had been left was forgotten. It now ends.
- **Tests:** `bots.rs` and `forgetting.rs`. The stall of 45 s (now 3,000 of 3,000) and the earlier server have only scripts, in `experiments/resumed-streams`.
- **What held:** A stream that stalled while resuming gave all 2,500 texts across an outage, none of 1,200 that were retracted meanwhile, `rewound` after a restore, and its end after a ban.
