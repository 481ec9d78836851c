# A restore changed invites' uses

- **Found by:** a model testing the operator's tools.
- **How it showed:** With everyone back, an unused invite was gone, because someone had followed its link while the door was open. Another listed a use that it did not have.
- **Cause:** Every returning join with an invitation took a use, since its proof did not say whether it had taken one before. Uses that returned before their invite were kept in a memo, which readers do not see.
- **Fix:** The origin of a join that took no use names the invite, and such a join returns free. The mark is on the free join, so that an older proof still takes a use. An invite returns without the uses that are spent. Both hold from version 6 of the rules.
- **Test:** `a_join_by_an_open_door_takes_no_use_when_it_returns` and `an_invite_lists_and_has_the_uses_that_are_left_whoever_returns_first`.
- **Cost:** One more name in the proof of such a join.
- **What is left:** A join that returns after its member's ban is void, and a void entry cannot change the core. Its use is enforced, but still listed: `an_invite_lists_the_use_of_a_join_that_returns_after_its_members_ban` is expected to fail.
