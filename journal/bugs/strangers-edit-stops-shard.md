# A stranger's edit beside one that needed a bad block stopped the shard

- **Found by** a model reading the project's records, where [mended-group-stays-wrong](mended-group-stays-wrong.md) admits it.
- **How it showed.** A command held a run of a stopped group, and then a stranger's run for another group. No replica could apply it.
- **Cause.** All groups of a command shared its allowance for strangers, so one group's verdict depended on rows of another.
- **Fix.** From version 6 of the rules, each group has that allowance to itself. The leader books what goes beyond its grant as a debt, of at most one burst. Older commands are applied as before.
- **Test.** `strangers_get_a_sound_copys_verdicts_beside_held_runs_and_in_them`, in place of the test that expected the shard to stop.
- **Cost.** A burst that is aimed at many groups at once stores more rejections than before, and can then delay strangers' rejections in that shard for 64 seconds.
