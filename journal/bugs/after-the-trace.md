# What the trace, the word of a move and the wider halt broke

- **Found by** a model that was asked to break those fixes on real processes.

| Story | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `disk-back-after-recover` | Disks from before a recovery resumed the ended epoch. | A folder that was left off counted as whole, whatever its stand-in had done. We had wrongly thought that the trace needed no epoch. | That ends with the epoch, and in each shard where the stand-in is given a vote. The second half also covers originals that return after a finished move. | `the_originals_are_old_once_their_copies_have_gone_on` |
| `drill-halts-real-host` | One read of a rehearsed restore halted the real host. | Any later epoch counted as a loss. | A later epoch under a later key is a restore's. Only a frame of it counts, and stops only its group, as before. | `a_real_restore_stops_only_a_group_*` |
| `restore-never-founds` | A restore that was copied over old credentials never started. | The old trace stayed. | A trace names its authority, and another's is ignored. | `a_restore_starts_beside_the_old_nodes_last_runs` |
| `aborted-move-condemns-originals` | Going back from a move condemned the originals. | The trace forgot them once a copy had started. | They count as left off. | `the_originals_are_good_after_a_move_that_was_given_up` |
| `old-credentials-condemn-disk` | Credentials from 66 starts ago condemned a whole disk. | Their run had been dropped, and so counted as forgotten. | A trace from before all that the disk remembers shows nothing. | `a_trace_from_an_old_backup_condemns_no_disk` |
| `dev-copied-folder` | A copy of a `hearth dev` folder did not start. | Nobody said that it was moved. | `dev` does, since its members are copied with it. | `a_second_run_goes_on_from_copies_of_the_nodes_folders` |

**Left.** Images from before both a
recovery and a new signing key, put back with their credentials, stopped only the groups whose frames were shown, until [a later fix](later-key-stops-one-group.md).
