# A ban that was made and lifted offline lifted another moderator's

- **Found by:** a model reading the rules for sending again.
- **How it showed:** A moderator banned someone offline, and took that back. The owner banned the same person meanwhile. The queued ban met `no_change`, and the unban let them in.
- **Cause:** An unban does not say which ban it lifts. The same held for a hiding, and for a role that is taken and given back.
- **Fix:** The host notes each author's needless restriction. A lifting that is dated between that and its rejection is a `conflict`.
  A `saw` on liftings would need no clock, but would not bind earlier releases.
- **Test:** `taking_back_ones_own_needless_restriction_lifts_nobody_elses` and `a_ban_that_is_made_and_lifted_offline_does_not_lift_another_moderators`.
- **Cost:** With a slow clock, a moderator who means to lift the other's ban may have to send that again. A clock that is ahead by more than the
  time for which the lifting was queued escapes the rule.
- **What was guessed wrong:** The first version took a role that had never been given for one that someone had taken. The random test of two paired servers found that.
