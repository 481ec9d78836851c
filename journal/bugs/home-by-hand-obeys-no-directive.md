# A community's personal server showed purged texts when it was run by hand

- **Found by** the author of [the directives on that server](../directives-on-the-communitys-server.md).
- **How it showed.** After a restore of the accounts, `hearth home` on that folder listed a purged post's text, and kept it.
- **Cause.** Only `hearth host` named the node's file of directives, at each start.
- **Fix.** The database remembers the path, so a backup has it too. A server whose node's folder is no longer there does not start until it is given the file.
- **Not chosen.** Looking for a node beside the folder, which misses a folder behind a link or one that was restored elsewhere.
- **Test.** `hosting::directives::the_personal_server_obeys_them_also_when_it_is_run_by_hand`.
- **Left.** A backup that is older than a purge keeps the text, and no fix is possible. The file is on another machine, and must give back every text when all else is lost. A key for each post, which a purge would destroy, must be in a backup for the same reason. The manual says so, as it does of retractions.
