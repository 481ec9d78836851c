# A restored server kept a retracted text that the host would not list

- **Found by:** a model that tested personal servers.
- **How it showed:** A text came back with a restore and stayed, if its author had since revoked the server's key, or had never been let into the group.
- **Cause:** The host gave no list of posts to a revoked key or a stranger. The server then held the texts back for ever, or took the refusal to mean that nothing was retracted.
- **Fix:** The server names the posts that it holds, and the host tells any key of their author's which are retracted. An ordinary sweep that is refused its list asks so too. That replaced the guess from stored verdicts.
- **Tests:** `a_post_that_was_retracted_by_someone…` and `a_retracted_post_of_someone…` in `e2e/restored_homes.rs`. The older test of a revoked key now has a post that stands too, since the retracted one is no longer there to be held back. None covers the ordinary sweep.
- **Cost:** A revoked device can learn that a post whose id it has is retracted. A restore makes one call for each 1,000 posts.
