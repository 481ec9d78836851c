# An heir could take back a group that they had passed on

- **How it showed:** A hand-over to Ann was lost, so the owner made it again. Ann passed the group to Bob, who later banned her. When the first hand-over returned, Ann owned the group again and her ban was lifted.
  Likewise, an owner who had lent the group out and got it back before a loss, and gave it away after, had it again when the two lost hand-overs returned.
- **Cause:** [The oldest proved hand-over prevailed](earlier-owner-bans-heir.md) over every one that no log held together with it, even those that its own heir had made. No release had that rule.
- **Fix:** The owner is found by following the line of heirs from that hand-over, each by their own later one. If the last has been put out meanwhile, the first heir has the group, so that a ban cannot keep it for whoever made it.
- **Tests:** The last four in `core/tests/rules/heirs.rs`.
- **What is left:** An heir who was brought back in is not put out again when their own hand-over returns later. That needs a sequel that bans, and every reader takes such an entry for a closing with an edit behind it.
