# An import brought back the retracted text of a post that was not sent

- **Found by:** a model testing the clients.
- **How it showed:** A post was stopped behind a rejected ban, exported and retracted. A server that imported the export kept its text, and `resend` published it.
- **Cause:** A sweep asked the host by name only about the posts that the host had rejected.
- **Fix:** It also asks about those that the server has given up on, stopped or lost.
- **Test:** `failed_closings::a_stopped_post_that_is_retracted_comes_back_from_no_export`.
- **Cost:** One more call in a sweep, for a member who has such posts and no rejected one.
