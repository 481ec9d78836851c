# Edits that were not saved gave the wrong reason

- **Found by** a model trying the web app as a new user.
- **How it showed:** of four posts in a slow channel, only the first that waited said why. The others showed a raw id, a terminal's command or "lost for good", and so did a Leave behind them. A moderator who turned away someone whom the owner had let in was told that they were no member.
- **Cause:** an edit repeated the host's answer about itself, which only named the edit before it. And one sentence served for every `no_such_member`.
- **Fix:** the personal server follows the member's pending edits back to the one that the host has given a reason for, and quotes that. An approval's rejection has its own sentence.
- **Test:** both in `e2e/holdups.rs`.
- **Cost:** an edit that is over 64 behind the cause says only that it waits for an earlier one.
