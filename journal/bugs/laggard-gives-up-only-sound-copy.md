# Open: a node that was long away gives up a group's only sound copy

- **Found by** a model testing [the fix for a flawed pair](bad-block-stops-whole-shard.md).
- **How it showed:** the same block was bad on two nodes. The third returned after their logs had been cut, set its state aside, and took the snapshot with the hole. The group's rows were then only in its `.damaged` files.
- **Cause:** a copy prevails only by replaying the log, and `start_fetch` does not ask whether its own copy has a group that the snapshot lacks.
- **Fix:** none has been tried.
- **Test:** the story of that name, which is expected to fail. It counts as a race, since its set-up does not always stop the group.
