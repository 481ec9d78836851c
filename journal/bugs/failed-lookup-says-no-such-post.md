# A lookup that failed was answered as "no such post"

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** `get-post` and `get-thread` gave 404 for posts that stood, when a relay crashed during the call. They did so too for a post in a private channel that the member had just been given, and a fresh `unread` lacked that channel.
- **Cause.** `Option` stood for both an absence and a failure. The private logs to look in were those that a background task had opened so far.
- **Fix.** A lookup is `Found`, `Absent` or `Unknown`, and only fresh answers from every log of the host's list make it absent. `list-unread` opens the member's channels itself, or is stale.
- **Test.** `home::private_logs::a_post_that_the_host_cannot_be_asked_about_is_not_said_to_be_absent`, and `private_logs::a_private_channel_is_found_before_anything_has_opened_it`.
- **Cost.** A post that is not found costs a call for the group's core, and one for each of its logs. Without the host, a post that is not held is `unavailable`, where it could be `not_found`.
