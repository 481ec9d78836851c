# A lone stranger got `busy` on a shard that members kept busy

**Found by** a model testing the fix to [the strangers' allowance](strangers-overdraft.md). Of 60 edits, at about three a second, 14 got `busy`.

**The cause:** that fix gave a command all that was free when no other was in flight. Those that followed it got nothing until it was applied, though it spent nothing.

**The fix:** a command takes a quarter of what it did. Over 100 large commands can then be in flight before one gets nothing.

**Test:** `each_of_a_busy_shards_commands_has_a_part_of_the_allowance`. It had looked only at the steady state, with 16 in flight. It now looks after each command, with 100.

**The cost:** one command stores at most 64 rejections of strangers, so the rest of a longer run must be sent again.
