# A retraction with `once` acted twice if the server was upgraded in between

- **Found by** a model that tested the fix of [once-for-every-edit](once-for-every-edit.md). Only the find's name was kept, and another model rebuilt it from that.
- **It showed** as a second edit, rejected as `already_retracted`, in answer to the repeated write.
- **Cause.** Formats 7 and 8 kept a withdrawal's nonce only inside its signed run, and the upgrade left it there.
- **Fix.** The upgrade indexes those nonces, and a write with `once` looks there too.
- **Test:** `store::schema::tests::a_withdrawal_from_before_the_upgrade_is_found_by_its_nonce`.
- **Cost.** One index entry for each older withdrawal, and one more look-up for each write with `once`.
- **Not chosen.** To fill in the column. That rewrites every such row, and the upgrade could then fail on a disk that is nearly full.
