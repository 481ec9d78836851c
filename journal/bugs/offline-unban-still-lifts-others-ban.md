# An offline unban still lifted another's ban, after a hiding ban or with a clock that was ahead

- **Found by:** a model testing [the first fix](offline-unban-lifts-anothers-ban.md).
- **How it showed:** A moderator gave `ban --hide-posts` offline and took it back, while the owner banned the same person. The unban lifted the owner's ban. So did any such unban from a device whose clock was a minute ahead.
- **Cause:** Only a `no_change` counted as a mistake, and a hiding ban is saved on top of a plain one. And only the lifting's date said whether its author had heard the verdict.
- **Fix:** Under version 6 of the rules, a hiding ban on top of another's counts too. A lifting also meets the conflict if it is chained to the needless edit, or comes soon after it with a date in the future. Both checkers' models allow those conflicts.
- **Tests:** `nor_if_the_ban_was_saved_since_it_also_hides_posts`, `nor_does_it_on_a_device_whose_clock_is_ahead` and `nor_if_it_was_queued_behind_a_ban_whose_verdict_only_a_carrier_has_heard`. All failed before.
- **Cost:** The posts stay hidden, since no edit takes back only the hiding. A moderator whose clock is over a second ahead, and who means to lift the other's ban within 10 minutes, has to send that again.
