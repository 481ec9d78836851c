# Orders given on a trial restore bound the real cluster

- **Found by** a model testing the operator's tools (`drill-outranks-orders`, `drill-voids-proofs`).
- **How it showed.** A `resume` in a rehearsal outranked a later real `suspend`. A `replace-key` there made the real cluster's own key count as replaced.
- **Cause.** The operator's record had one file for each host key, which a trial shares.
- **Fix.** Each restored cluster has its own file. `recover` reads none of a later cluster. A backup, an order or a recovery shows that its cluster is still in use, and sets later clusters' files aside.
- **Test.** `the_orders_of_a_trial_bind_no_cluster_that_has_been_in_use_since`.

## The very next restore

A trial, then no command on the real cluster, then a restore of a backup from before the trial. The trial's orders bound it, so a `replace-key` there voided members' proofs (`drill-voids-proofs`).

- **Cause.** The operator's machine then holds exactly what it would after a real restore, a stolen node, `replace-key` and a second disaster, where the order must stand. `restore` guessed that it was real.
- **Fix.** It no longer guesses (`orders/trials.rs`). It keeps the orders of the cluster that its backup or its authority is from. If another restored cluster has orders that those lack, it writes nothing until it is given
  `--was-trial EPOCH` or `--was-real EPOCH`. An operator who keeps the new authority after a real restore, as the manual says, is never asked about that one.
- **Tests.** `the_orders_of_a_trial_do_not_bind_the_very_next_restore`, and the two after it in `e2e/restoring.rs`. The first replaces the expected failure of that name, and checks the same outcome after the refusal and the flag.
  `a_key_that_was_replaced_on_a_trial_voids_no_proof_of_a_lost_post` replaces the story.
- **Cost.** One more run of `restore`, which has read the whole backup by the time that it asks.
- **Not chosen.** Dropping such orders, which would undo a real purge. Keeping only the strict ones, since a trial's purge or new key does harm too. A flag that marks a trial when it is made, which is not safe by default.

## A member who has used a trial

Such a member stopped the group on the real host until `recover`. The old cluster is shown the same frame after a trial as after a real restore beside which it was left running, and in the second case it must stop.
So the restore itself has to say which it is.

- **Fix.** A trial signs with serial 1, below every real key, since real serials are times. Hosts of every release already ignore what a lower key has signed, so no signed object needed a new field.
  A personal server that knows a real key refuses the trial's greeting, and so neither takes its epoch nor has edits saved there. A trial's key cannot be replaced.
- **Leaving the flag out.** Either default is wrong for somebody, so `restore` asks. It does not if every new node has a peer address of the old cluster, which the backup now records: both cannot then be running, and the released
  manual's usual restore still works. A loopback address counts only on the same machine. A trial's own backup records no addresses, so restoring it asks again.
- **Not chosen.** Keeping the backup's epoch on a trial: a member who wrote there would return with numbers that the real host has given to others. Asking whether the old cluster still answers: a firewall makes it look dead.
- **Tests.** `restoring::a_restore_elsewhere_must_say_what_it_is_*` replaces the story, and `proofs::a_real_restore_stops_only_a_group_that_was_followed_there_and_a_trial_none`.
- **Left.** A released personal server that is pointed at a trial takes its epoch, and then needs a `recover`. It no longer stops the group for others. A clone of the whole network, with the same addresses, has to be told `--trial`.
