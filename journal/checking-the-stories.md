# The stories of faults, once more

312 of the 317 stories of faults were run on a debug build, just after [the last text that could pass a failed ban](bugs/new-chain-passes-failed-ban.md) was fixed. Ten ran at a time on four cores of a crowded machine.
Four that build an earlier release were left out, and one that writes to `/proc/sys`. 306 ended rightly.

| Story | What happened | Finding |
|---|---|---|
| `revision-and-crash-lose-files`, `mover-stops-witnessing`, `removal-withholds-later-files` | They could not set themselves up. | That was known. Their copies are in `known-issues/stories/kept`. |
| `second-restore-goes-public` | It could not set itself up. | After the first restore, the group is now private and sealed, so the moderator cannot make the change that the story needs. It has no replacement. |
| `search-repeats` | An open search page took 16% of a core for 20 s, where the limit is 10%. | In spans of 5 s it took 35%, and then 1 to 2% seven times. So the cost is paid once, probably to build the index, which the story is older than. |
| `moved-replica-drops-bodies` | One `getPosts` was refused, and the story does not ask again. | The refusal was not printed, so its cause is unknown. A copy that prints it then ended rightly, with none of 6,000 texts lost. |

The outside checker also made seven short runs and three of `aftermath` on new seeds. All kept every promise. `lasting` was not run.

## A second run

The same 312 were run on a release build of 05348bcc with its version raised, ten at a time on eight crowded cores. 305 ended rightly. None of the other seven shows a fault of the product.
[Three scripts](experiments/stricter-tests/README.md) found the causes that were not known.

| Story | What happened | Cause |
|---|---|---|
| `revision-and-crash-lose-files` | It could not set itself up. | Its shim lets through writes to a folder that is now the journal. The copy in `known-issues/stories/kept` differs in that name, and passed. |
| `mover-stops-witnessing`, `removal-withholds-later-files` | The same | A loss now ends every invite. Their copies passed. |
| `second-restore-goes-public` | The same | Another member proves the change to private, so the moderator cannot read the group. It is now replaced by `second-restore-keeps-group-private`, which passed. |
| `report-reaches-nobody` | A report was taken, and not shown on the moderator's old server. | Reports now go to their new one. `a_report_follows_the_only_moderator_here_who_has_moved_out` replaces it. |
| `search-repeats` | 21% of a core, where the limit is 10% | In spans of 5 s it took 42% while the index was built, and then 1% seven times. |
| `log-disk-full` | A restarted node ended at once. | The rig took a killed node for gone when its first thread was, and others still held the folder's lock. That ended 12 of 40 restarts with a sound log, and 5 of 20 with a full one. With a rig that waits for every thread it ended none of 20, and the story passed. |

**`moved-replica-drops-bodies` passed, and its refusal has a likely cause.** It ends by killing two of three nodes and reading 300 MB from the third. A node that has had no majority for 25 s refuses every reader, as the manual says.
That reading took 18 s here. With 0.4 s added to each page it was refused after 24 s: "this server cannot confirm who may read this group". The two readings with all nodes up were slowed as much, and were not refused.
So the story races that limit on a slow machine. The first refusal was not printed, so we cannot show that it was this one.
