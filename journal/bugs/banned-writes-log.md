# A ban let a stranger write to a private group's log without limit

**Found by** a model that checked a record of requests against the promises, in `banned-writes-log`: 77,520 entries in 5 s.

**The cause:** `revokeKey` asked only for a member number, which a ban gives. Any 32 bytes pass for a key.

**The fix,** from version 3 of the rules: a memo says who has a number only from a ban, and they count as strangers. A former member must still
be able to revoke, so theirs are saved, but out of the shard's allowance of 4 a second.

**Tests:** `a_ban_gives_a_stranger_no_way_into_the_log` in `rules/revoking.rs`, and
`a_former_members_revocations_use_the_strangers_allowance` in `machine/serving.rs`.

**It costs** a look-up for each rejection of someone who has a number. A former member's revocation waits while strangers have spent the
allowance. Someone who was banned under an earlier version has no memo, and is limited as a former member is.
