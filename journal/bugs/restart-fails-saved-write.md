# A command said "failed" of a post that was saved

- **Found by:** a model testing the command line.
- **How it showed:** With scripts posting while the personal server was restarted, 7 to 18 commands in 25 to 40 restarts exited with 1, though their posts were saved.
- **Cause:** The server stops without answering what it has taken, and the command line neither sent `once` nor asked again.
- **Fix:** Every write has a `once`, and is repeated to the server's next run.
  Answering before a stop would not cover a crash. If no run starts within 10 s, the command reads the stopped server's database itself, and exits with 4 if the edit is there and with 1 if it is not.
  A first fix exited with 1 then, on the wrong guess that only the server could know. `resend` had neither safeguard, and has both.
- **Limit:** A server that hangs for two minutes without stopping may still store the edit after the command has exited with 4. Nothing can tell that in advance.
- **Test:** `exit_codes::a_write_whose_server_restarts_before_it_answers_is_made_once`, and the three after it.
- **Cost:** The server keeps a `once` for each command.
