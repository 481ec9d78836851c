# Hiding the catalog's results until a majority agrees

A shard shows a command's results only once [a majority has reached the same](../../bugs/minority-outcome-is-told.md). The catalog does not, and its copies are compared every five seconds, by their last checkpoints.
So a node whose bug or bad memory gave it another catalog routes by that for up to about ten seconds. Nobody has seen this happen.

[The patch](hide-until-agreed.patch) puts the catalog under the shards' rule. It keeps a copy for each command that is not yet agreed, and its mark is a hash of the whole catalog.

## What happened

218 of the simulator's 223 stories passed. These five failed, and we did not find why:

| Story | What it found |
|---|---|
| `state_outlasts_a_start_without_the_log_beside_a_laggard` | A node's stored state had changed while its log was away. |
| `a_word_to_go_on_that_is_repeated_covers_no_node_that_has_started_since`, `a_ticket_is_void_once_it_has_lapsed_or_a_holder_has_restarted_or_heard_the_absent_node` | A write that should have found no majority was proposed, and ended as unknown. |
| `an_image_from_before_the_growth_does_not_outrank_a_majority_that_has_rebooted` | Its set-up never got a leader. |
| `a_follower_on_a_thin_line_is_sent_what_it_missed_about_once` | The follower needed a snapshot. |

All but the last guard saved edits. A likely cause is that the rules for reboots and custody read the catalog just when no majority is there to agree on it.
The patch also changes the simulator's random draws. So we ran the five without it on 30 seeds: only the last failed, on one seed.

## What else stands in the way

These come from reading.

- A replica stores its last agreed mark, and halts its shard if no replay reaches it again. A shard's marks depend only on the version of the rules in its log. The catalog has no such version, so a release that encoded it differently would halt every host.
- Each command would hash the whole catalog on the consensus thread, and a replay would hold up to 512 copies of it. A chain over just the new groups, with a whole hash at each checkpoint, would cure the first.
- The simulator cannot yet bend one node's catalog, so the patch has no test of what it is for.
