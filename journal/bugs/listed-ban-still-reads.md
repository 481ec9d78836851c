# Someone whose lost ban a seal listed still read the group

**Found by** a model reading the list of limits.

**How it showed.** After a restore, a banned member of a private group read the texts that had survived, and saw who posted when, though the seal named their ban.

**Cause.** The seal's list stopped only edits and the texts of lost posts. Access went by the restored list of members.

**Fix.** A listed ban, removal, leaving or revocation refuses its reader as the edit itself would: in calls, in open feeds, on a shared personal server and at peers.
A refused server tries again after 2 seconds, and later once a minute, since a waiver or a returning join may let it in again.

**Tests.** `sealed::whoever_is_reading_when_a_seal_lists_their_ban_is_stopped_until_it_is_waived`. Three older tests in `sealed.rs` and `withheld.rs` asserted that such a member reads, and now assert that they do not.

**Cost.** Someone who was put out and had joined again loses their view until the first edit is back or waived. After a loss, a revoked device that still runs asks once a minute for ever.

**Wrong guess.** `Unavailable` would keep the view, but it makes a client change servers or slow all its calls, and a shared server would not try another member's pass.

**Left.** A claimed closing refuses nobody, or any moderator could shut out the owner. A listed change to private [did not close a public group](listed-privacy-still-public.md) at first.
