# An ordinary stop ended in an abort

- **Found by:** a model testing personal servers.
- **How it showed:** SIGTERM with open tabs sometimes gave SIGABRT.
- **Cause:** A task that was rendering outlived the runtime's shutdown, and its next timer panicked.
- **Fix:** The database is brought to rest, and the process ends without shutting the runtime down.
- **Test:** `a_personal_server_with_open_tabs_stops_cleanly`. The bug is a race, and this test also passed in both of its
  runs without the fix. A debug build does not abort, so the test now looks for a panic in the log too. It still passed three times without the fix,
  twice with the story's 60 tabs and 12 stops. Only the story, on a release build, has shown the race.
- **Cost:** None.
