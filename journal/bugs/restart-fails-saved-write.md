# A command said "failed" of a post that was saved

- **Found by:** a model testing the command line.
- **How it showed:** With scripts posting while the personal server was restarted, 7 to 18 commands in 25 to 40 restarts exited with 1, though their posts were saved.
- **Cause:** The server stops without answering what it has taken, and the command line neither sent `once` nor asked again.
- **Fix:** Every write has a `once`, and is repeated to the server's next run. **Not mended:** if none starts within 10 s, the command cannot know, and exits with 1.
  Answering before a stop would not cover a crash.
- **Test:** `exit_codes::a_write_whose_server_restarts_before_it_answers_is_made_once`.
- **Cost:** The server keeps a `once` for each command.
