# One burst of strangers' edits keeps a shard from answering any stranger

**Found by** a model testing for hangs, in `strangers-overdraft`. Nobody could ask to join a private group of that shard for many minutes.

**The cause:** every command in flight was given the whole allowance, and the overdraft became a debt with no floor. A replica that replayed its log ran up the same debt.

**The fix:** what a command may spend is set aside until it is applied or refused, and the account never falls below nothing.

**Tests:** `strangers_who_come_at_once_get_no_more_than_the_allowance`, and those in `node/strangers.rs`.

**A wrong guess:** to give each command half of what is free. A busy shard's commands then often got nothing. Each now gets what is free, divided by the number in flight.

**Still so:** one stranger who goes on sending over 4 edits a second competes with all others of that shard for the allowance.
