# A reply or reaction was refused offline in a group with a private channel

- **Found by:** a model [testing a large community](../checking-a-large-community.md#what-it-found).
- **How it showed:** If the server did not hold the post and the host did not answer, the write was refused and nothing was queued.
- **Cause:** An edit is signed for one log, and the post could be in any of the group's.
- **Fix:** A reply names its channel, and goes to that channel's log. A reaction goes to the group's own log as a guess, as a retraction does. Once the host says that the post is in another log, the guess is abandoned and the reaction is made there, unless its member has since given or taken back the same one.
- **Test:** `replies_and_reactions_to_posts_that_are_not_held_are_queued_and_find_their_logs`, which failed before.
- **Cost:** A guess that missed stays in the outbox as `abandoned`. A fellow member who carries one sees the reaction and the id of its post. A reply that names the wrong channel waits for its post until it is abandoned.
