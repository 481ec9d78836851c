# An earlier owner ended a seal

**Found by** a model reading the project's own list of limits after a disaster.

**How it showed.** A restore lost a hand-over. The earlier owner waived the moderators, who could have proved that the heir had banned them, and read every lost post.

**Cause.** The rules took the word of whoever owned the group in the backup.

**Fix.** From version 6 of the rules, only the operator ends a seal or waives anything. The web app has lost its buttons for that.

**Tests.** `an_earlier_owner_ends_no_seal`, which also shows the old outcome under version 5, and `only_the_operator_ends_a_seal_and_waives_an_absent_moderator`.

**Cost.** An owner whose moderator stays away must ask the operator. A program that sends `end_seal` gets `not_permitted`.

**Left.** The hand-over is the earlier owner's own edit, and only they hold its proof. If they keep it back and report, they own the group once the others have reported too, unless one of those proves their ban:
`an_earlier_owner_who_keeps_back_the_hand_over_does_not_rule`. While the heir and all who saw the hand-over are away, the host has the same bytes as if it had never been made, and so has the operator.
Once the heir is back a fix is possible: a hand-over could be a closing, which anyone who saw it recalls. That was not built. It adds a kind of closing to the core, which no released reader can decode, and public groups have no signed words yet.
