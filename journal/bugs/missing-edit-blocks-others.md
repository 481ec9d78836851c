# An edit that waited for a missing one held up unrelated edits for ever

**Found by** models testing the clients, in `wrong-invite-blocks-bans`, `dead-invite-blocks-join` and `stray-reply-blocks-outbox`. One
`invite revoke` in the wrong group stopped all of that moderator's later bans there.

**The cause:** later edits were chained to the waiting one by `after`, and were unchained only after the host had lost data.

**The fix:** the outbox learns from the host's answers which edits wait for a missing one, or for slow mode, and unchains those that follow
without needing them, in every epoch. No timer gives up on anything. `invite revoke` refuses an invite that is known to be of another group.

**Tests:** `an_edit_that_waits_for_a_missing_one_holds_up_only_what_needs_it` and the two after it in `hearth-client/tests/client/order/mod.rs`,
the last in `hearth/tests/e2e/offline/order.rs`, and `an_invite_of_another_group_is_not_revoked` in `hearth/tests/e2e/mistakes.rs`.

**It costs** one run of its own for each unchained edit. Only the key that signed an edit can unchain it, so a paired device or a carrier cannot.

**A wrong guess:** letting a second join pass a dead one was not enough. After a restart the dead join was the newest again and held up every
post, so the personal server now tells the outbox that its author is in the group.
