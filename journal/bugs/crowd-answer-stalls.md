# From a group's ninth reader on, an answer could wait a minute

- **Found by:** a model looking for hangs.
- **How it showed:** A reader of an idle node sent an edit that was rejected, and heard nothing until it pinged.
- **Cause:** The mailbox kept the first waker, and a connection that joins a crowd moves to a new task.
- **Fix:** The waker is replaced at each poll. The other parts of a connection already did that.
- **Test:** `a_reader_in_a_crowd_is_answered_without_having_to_speak_again`.
- **Cost:** One clone of a waker for each poll.
