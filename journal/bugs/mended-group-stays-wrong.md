# A block that had been bad on every node left marks after it was back

**Found by** a model reading the project's records. [lost-block-stops-shard](lost-block-stops-shard.md) admits each of these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A mended group could not be read until somebody wrote to it. | Only its own next run took it up. | Any command does, and an idle shard's leader proposes an empty one. | `damage::rows_that_go_bad_on_every_node_stop_only_their_group_and_cost_no_saved_edit` |
| Past 8 MiB of held runs, the whole shard stuck. | A limit that protected little, since leaders stop proposing for such a group. | It is gone. | `stopping::the_other_groups_go_on_however_much_was_committed_for_a_stopped_one` |
| The state root differed from an honest replay's for good. | Only a later post to the same page replaced its blank. | A group's row lists its blanks, and each of its checkpoints tries to make them again. | `mending::a_root_that_was_stored_with_a_blank_is_put_right_once_the_block_is_back` |
| Replicas that resumed at different checkpoints could never again outvote one. | Each digest was a hash of the one before. | It is the exclusive or of each checkpoint's own hash, so recent changes can be compared by themselves. | `stopping::copies_that_all_have_different_digests_still_outvote_one_that_goes_astray` |

Recent changes outvote a replica only if a majority has the same at all of its last eight checkpoints. Otherwise three that resumed one after another could each outvote the next.

The first of those tests hung at first. A block that became readable by itself left its copy marked as flawed for good, and a flawed leader gives no snapshot to the followers that resumed later.
A pass of mending that finds all known bad blocks sound now clears the mark: `mending::a_block_that_is_readable_again_by_itself_leaves_no_flaw`.

**Cost:** held runs are written again with each checkpoint, however many they are. A group with a blank reads its bad block again at each of its checkpoints.

## A root with a blank

While the block is lost, and until the group's next entry after that, the root has its blank. An audit then called an honest host's log unsound.
No node can compute that page's hash, and withholding the root would take the proofs of all other pages with it. A second root for the same number would look like a host that lies.
So `getPages` and exports now name the blanks, and a replay puts them in too. A host gains nothing by naming more, since a blank proves nothing.
The test is `an_audit_comes_to_the_root_that_was_stored_while_a_block_was_lost`.

The shard could also [stick at a stranger's edit](strangers-edit-stops-shard.md).
