# A repeated removal said that the cluster has no such node

- **Found by** one run of CI, in `interrupted::remove_from_its_third_step`. 0.3.0 has it.
- **How it showed.** `cluster remove 4` was killed once the cluster had taken its request, and was run again. It failed with "the cluster has no node 4", so the secrets were not replaced until a third run.
- **Cause.** The second run saw the node listed, and the cluster then removed it. The request to leave allowed for that, but it first wrote the node's zone and URL, though it changed neither, and that step did not.
  We first guessed at a stale catalog. Both steps confirm theirs.
- **Fix.** A change of duty writes no description unless it brings one.
- **Test.** `a_node_that_has_just_been_removed_can_be_told_to_leave_again` failed without the fix.
