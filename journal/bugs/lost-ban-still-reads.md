# A member whose ban was lost could read a sealed private group

They got no texts, but saw the members and who posted when, until someone brought or proved the ban.

A private group on a shard that may have lost entries is now read only by those whom its seal no longer doubts. That is the test that moderation already had to pass, so a moderator waits for the owner, and an ordinary member for all of them.

- A group has no seal until a run reaches it. Until then only the owner's root key reads.
- A relay lets members in from its own copy of the list, and leaves sealed groups to the nodes. It could not see a seal that had yet to begin, so `getMembers` now says `sealed`, and the relay then keeps no list.
- An entry that can widen the doubt has every follower and housemate judged again.
- A witness asks `getAttestations` for verdicts, which needs no right to read. So do `group confirm`, and a member who looks for the post that they retract.
- The refusal says what it `awaits`, so that a personal server tells its member "sealed", and first gives the report that it may be waiting for.
- The plan had refused members report at once. They ask whether their report is wanted instead, as they already did, since only an awaited member's report names their other devices.

Public groups are left readable. A lost change to private is listed before any post that was written behind it returns, and to refuse everyone would close every public group for as long as one moderator is away.

The test is `a_member_whose_ban_is_lost_reads_nothing`. It was an expected failure of the rules alone, which do not judge readers, and now asks a node and two relays.
