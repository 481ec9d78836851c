# An heir could take back a group that they had passed on

- **How it showed:** A hand-over to Ann was lost, so the owner made it again. Ann passed the group to Bob, who later banned her. When the first hand-over returned, Ann owned the group again and her ban was lifted.
  Likewise, an owner who had lent the group out and got it back before a loss, and gave it away after, had it again when the two lost hand-overs returned.
- **Cause:** [The oldest proved hand-over prevailed](earlier-owner-bans-heir.md) over every one that no log held together with it, even those that its own heir had made. No release had that rule.
- **Fix:** The owner is found by following the line of heirs from that hand-over, each by their own later one. If the last has been put out meanwhile, the first heir has the group, so that a ban cannot keep it for whoever made it.
- **Tests:** Four in `core/tests/rules/heirs.rs`.
- **A second fix:** An heir who was brought back in stayed in when their own hand-over returned later, though in the other order they stayed out. A sequel now puts them out again, unless that hand-over is known to have followed their ban. It is no closing, since it has no edit to bring back.
  `an_heir_who_was_brought_back_in_is_out_again_once_their_own_hand_over_returns` was the expected failure.
