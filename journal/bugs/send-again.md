# "Send again" did what the member did not mean

- **Found by:** a model testing the web app.
- **How it showed:** An older text replaced a newer one, a closed channel got copies, a hand-over went unasked, and two devices each posted a copy.
- **Cause:** It signed the old action anew, whatever had happened since.
- **Fix:** The last edit written wins, a copy keeps its record, and a question follows from the edit and not from the button.
- **Test:** `e2e/rejections.rs` and `rejections.test.js`.
- **Cost:** It may need the host, to learn what a profile was changed from.
- **More:** [sending-again](../sending-again.md) has the options that lost, and the wrong guesses.
