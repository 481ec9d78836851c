# An owner could not repeat a lost change that took `hide` from a role

- **Found by** a model that [tested version 8 of the rules](../checking-the-first-fixes.md#leads).
- **How it showed.** The seal listed that change as missing, and withheld a public group's returning posts. The owner made it again, and that stayed pending.
- **Cause.** A `changeRole` can grant rights, so none passed a seal. And only the lost edit itself could meet that closing.
- **Fix.** One that only takes permissions from that role passes, and a new definition without `hide` meets the closing.
- **Tests.** `the_owner_can_repeat_a_lost_change_that_stopped_a_role_from_hiding`.
- **Cost.** None that we know of.
