# An edit that names a post that was not sent stays pending

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`, which made it reachable behind bans.
- **How it shows:** A later revision, reply or reaction waits until it is abandoned. Other edits pass it.
- **Cause:** `stop_exposed` refuses only what is queued at that moment, and the host never decides the stopped post.
- **Not fixed, and not tried.** The write could be refused if it names a stopped post.
- **Test:** the story of the same name, an expected failure.
