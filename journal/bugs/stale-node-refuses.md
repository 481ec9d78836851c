# A cut-off node refused readers of a group that had turned public

- **Found by:** the outside checker, in seed 154214.
- **How it showed:** A revoked device, which may read what anyone may, was told `Forbidden` for a public group. A reader who hears that erases its view.
- **Cause:** A stale replica turned its refusal into `Unavailable` only for a member's pass. With no pass it said `AuthRequired`, on the strength of a profile that it could not confirm.
  A revoked device is judged as having no pass, and that refusal was then reworded as `Forbidden`. So readers with no pass got a wrong answer too.
- **Fix:** The judgment no longer knows whether the replica is stale. One line around it turns every refusal of a stale replica into `Unavailable`.
- **Siblings:** The other refusals that rest on a group's state are an unknown group, an unknown channel and an unknown author. Each already needed a confirmation.
  A refusal for a revoked key alone needs none, since no revocation is ever undone.
- **Test:** `revoked::a_cut_off_node_shuts_nobody_out_of_a_group_that_has_turned_public`, at the node and through a relay.
