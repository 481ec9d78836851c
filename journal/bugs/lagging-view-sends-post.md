# Open: a view that is fresh but behind frees a post for a public group

- **Found by** a model testing the fix for [a post that was stopped needlessly](rejected-about-stops-needless.md). The leak is older than that fix.
- **How it showed.** A moderator's link dropped for 2 s, and he changed a private group's About and posted. Meanwhile the owner took his role and opened the group. His change was rejected, and a stranger read the post, in 5 of 5 rounds.
- **Cause,** by reading. `has_caught_up` trusts a fresh view for every rejection but a conflict. A view stays fresh for 10 s, also across a reconnection, and verdicts can come before frames. A rejected ban relies on the same check.
- **Not tried,** since it was found too late. The view should have reached the head of a probe that was sent after the rejection came.
- **Test.** The story of the same name.
