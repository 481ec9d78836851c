# A post to a private channel passed its author's rejected ban

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A moderator banned a member and posted at once to a private channel. The ban was rejected, the post was saved, and that member read it. A post to a private channel whose creation was rejected stayed pending for good.
- **Cause.** The post waited until no such edit was pending, and did not look at the verdicts. In the group's own log too, a verdict that came while a post waited for its turn or its view left the post with no guard.
- **Fix.** A write lists the edits that it counts on when it arrives (`writes/premises.rs`). A post, revision or resend is refused if one of those has failed by the time that it is signed.
- **Test.** `home::private_logs::a_text_is_refused_if_an_edit_that_it_counts_on_fails_while_it_waits`.
- **Cost.** The refusal does not ask whether that person could read the channel, so the member may have to post again needlessly.
