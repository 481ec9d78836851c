# After unbans a post showed 512 different reactions

- **Found by** a model holding a record against the promises.
- **Cause.** The limit of 32 was checked only when a reaction was given, and an unban brings back those whose room has been taken.
- **Fix.** A post shows the 32 with the most givers, and among equals the oldest. Nothing is dropped from the state.
- **Test.** `a_hiding_ban_takes_reactions_away_and_frees_their_room_until_it_is_lifted`, which used to expect 63.
- **Cost.** A saved reaction may be out of sight until a moderator clears others.
