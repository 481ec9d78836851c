# A view that was fresh but behind freed a post for a public group

- **Found by** a model testing the fix for [a post that was stopped needlessly](rejected-about-stops-needless.md). The leak is older than that fix.
- **How it showed.** A moderator's link dropped for 2 s, and he changed a private group's About and posted. Meanwhile the owner took his role and opened the group. His change was rejected, and a stranger read the post, in 5 of 5 rounds.
- **Cause.** `has_caught_up` trusted a fresh view for every rejection but a conflict. A view stays fresh for 10 s, also across a reconnection, and verdicts can come before frames. A rejected ban waited by the same check.
- **Fix.** A personal server sends a probe when it learns of a failed closing, whoever tells it. The view counts only once it has reached the head of that probe or a later one (`Client::is_fresh_since`).
  The same holds for texts that another device hands over just after the rejection. They wait up to 2 s for the view, and are stopped if it is still behind.
- **Test:** e2e `offline::failed_closings::a_post_is_not_sent_on_the_word_of_a_view_that_is_fresh_but_lacks_the_change_to_public`. It failed 3 of 3 times without the fix. The story now ends rightly in 5 of 5 rounds.
- **Cost.** The rejection of a closing with texts behind it is shown one round trip later, or once the view has caught up. If the link drops in between, those texts wait for the host, and no carrier gets them.
- **A wrong guess.** With only 200 kB of other posts, the test passed without the fix. It has 1 MB.
