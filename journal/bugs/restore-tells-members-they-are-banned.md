# After a restore, the web app told every member of a private group that they were banned

- **Found by** a model that [followed the manual as a newcomer](../checking-as-a-newcomer.md).
- **How it showed.** The groups of a `hearth host` were restored, and its accounts survived. A member who was still signed in read "This device is revoked, or a moderator has removed or banned you", with a button to join again. After signing in again they read "Out of reach" for as long as the seal lasted. The command line gave the right words in both cases.
- **Cause.** The page chose its words by the kind of error alone, and did not look at what the host's refusal waits for.
- **Fix.** The page asks that first (`web/pages/outside.rs`). It says to sign in again with the phrase, or that the group is sealed, and offers no join.
- **Test.** "after a restore of the groups, a member who is still signed in is told what they wait for", in `hosting.test.js`. The older story signed in from a new browser and had no moderator, so it met neither state.
