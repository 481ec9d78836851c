# An earlier owner could keep a group by banning the new one

While a hand-over was lost, the earlier owner ruled again. If they banned the new owner, the hand-over returned void. If they handed the group to a friend, the newer hand-over prevailed. And a banned member's server carried nothing as a witness.

From version 7 of the rules, the oldest proved hand-over that is not replaced prevails, and a sequel brings its heir back in. A witness carries for a resident who is out too.

The hard case is an heir who had passed the group on and was then rightly banned, while a moderator repeats that ban after the loss. The first hand-over must bring them in, for all that the host knows.
So the ban still counts in the ranking, and takes effect again when the lost ban returns. `an_heir_who_passed_the_group_on_and_was_banned_stays_banned_whoever_returns_first` tries all six orders.

Until somebody brings the hand-over back, the past without it leaves the host the same bytes. The earlier owner's other edits stay, and the new owner can undo each, except a channel's closing.

The test is `an_earlier_owner_who_keeps_back_the_hand_over_rules_only_until_it_is_back`, which also shows each fault under version 6.
