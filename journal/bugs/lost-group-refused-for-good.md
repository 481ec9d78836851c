# A lost group never returned if its founder was off the list

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a restore with an older list of `founders`, a saved founding was refused. Its server took that as final, so every edit of the group stayed away even after the list was put right.
- **Cause:** A node checked `founders` for a founding that came with its proof. A personal server never sent a refused edit again.
- **Fix:** A founding with a believed proof is not checked against `founders`. A personal server keeps any proved edit that the host refuses, and sends it again after a rest. Its upgrade to format 12 takes up those that an earlier release gave up.
- **Test:** `a_lost_group_returns_though_its_founder_may_found_no_more`, `a_proved_edit_that_was_given_up_before_the_upgrade_returns`.
- **Cost:** A founding whose proof is void, by someone who is off the list, stays pending until the operator adds them. Only the personal server's log gives the host's words.
- **What did not work:** Exempting every founding that has grounds, as the two checks beside it do, was the first idea. Anyone can attach empty grounds, so that would have ended `founders`.
