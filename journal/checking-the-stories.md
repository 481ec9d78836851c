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
