# A machine that went back in time gave a number twice

- **Found by** a model testing the core (`whole-machine-goes-back`). The manual listed it as beyond any system, and a model that read the records saw that waiting would do.
- **How it showed.** Nodes 1 and 2 saved a post while node 3 was down. Node 2's data and credentials were rolled back together. With node 1 down, nodes 2 and 3 gave that post's number to another.
- **Cause.** `last-run` can show that a disk is old, but went back with it. A node gave its peers three seconds to object, and then trusted its disk.
- **Fix.** A disk is trusted only if a copy of `last-run` in `/dev/shm` vouches for it. Otherwise each replica gives up its Raft identity, as after a move (`consensus/reboot.rs`). A leader that the others chose swaps it back in,
  or the survey of all the shard's nodes resumes from the most advanced log. `cluster go-on --accept-loss` lets that survey do without an absent minority, for the present wait only.
  The copy in memory also condemns a folder that was rolled back with no reboot, even on a single node.
- **Tests.** `tests/stories/reboots.rs` in the simulator, where every power cut now empties that memory. On real processes, `a_machine_that_went_back_whole_gives_no_number_twice`, with and without a reboot,
  and `after_a_power_cut_all_nodes_go_on_by_themselves_and_a_majority_on_the_operators_word`.
  The stories in which only peers can catch a rollback run both with a reboot and without, since this rule would otherwise pass them by itself.
- **Cost.** A shard that needs a rebooted node for its majority waits for all its other nodes, or for the operator, unless a clean stop left a [ticket](../tickets.md). That includes the first start after an upgrade from 0.2.0. Resuming after a power cut waits a second for the survey.
  A rebooted node serves no stale reads until then. Each job of the log writes one more slot, to memory.
- **Not chosen.** Keeping the identity, and waiting until enough peers have compared their memory of the node. A leader stores that memory only with its next write, so one that loses power just after a commit
  would confirm an image that lacks it. `the_last_holder_of_a_write_prevails_though_it_remembers_nothing_against_the_others` shows that case.
- **Left.** Images of every replica that had an edit look like a power cut, and an image with its memory looks like a pause. Only a counter off those machines could tell. `docs/storage.md` lists both.
  An image from before the host had a second node is of the first kind: it holds no trace of any other (`image-from-before-growth-goes-on`). It is listed too.
