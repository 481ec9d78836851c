# A write that its server left unanswered exited with 1

- **Found by:** a model reading the code of the command line.
- **How it showed:** After two minutes with a personal server that hung, a write exited with 1. The server could still store the edit, so a script that repeated it made two.
- **Cause:** No answer and the server's own refusal were the same error.
- **Fix:** No answer is an error of its own, for which a write or `resend` exits with 4. Its JSON is unchanged.
- **Test:** `exit_codes::a_write_that_a_running_server_leaves_unanswered_is_not_said_to_have_failed`.
- **Cost:** Exit code 4 can come with no edit in the output.
