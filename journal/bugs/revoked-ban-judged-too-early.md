# A revoked device's ban was called needless ahead of an earlier unban

- **Found by:** a model testing the fixes of [revocation-frees-posts](revocation-frees-posts.md) and [needless-ban-stops-posts](needless-ban-stops-posts.md).
- **How it showed:** Offline, an owner queued a backlog, an unban, a new ban on her laptop, a post, and the laptop's revocation. The ban was rejected, the unban and the post were saved, and that member read the post.
- **Cause:** A revoked key's edit is rejected out of turn. The host said that the member was banned, which was so only until the unban was saved. The code judged a change to private behind a change to public in the same way.
- **Fix:** A failed closing is not harmless while its author has an earlier unban or approval of that person unsaved, or an earlier change to public that the view does not show.
- **Tests:** `failed_closings::a_revoked_ban_is_not_needless_while_an_earlier_unban_is_pending`, and the one after it. On an open line the backlog drained too soon to show the bug, so they use a thin one.
- **Cost:** The posts are stopped even if that earlier edit is then rejected, and must be sent again.
