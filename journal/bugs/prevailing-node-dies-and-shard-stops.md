# Open: a shard stops if its sound copy dies just after it has prevailed

- **Found by** a model testing [the fix for a flawed pair](bad-block-stops-whole-shard.md), which caused it. That fix stays, since the old bug lost data and this one costs only time.
- **How it showed:** two of three nodes were up, and their sound groups saved nothing until the third was back.
- **Cause:** both give up their states at once, before they have the snapshot.
- **Fix:** none has been tried.
- **Test:** [its story](../experiments/prevailing-node-dies-and-shard-stops.py) showed the bug in six runs of seven. In the other, the sound node never prevailed, and we do not know why. So it is not in CI, where a set-up that fails ends the run.
