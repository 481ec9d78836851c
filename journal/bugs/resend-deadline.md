# A run was sent again while it was still on its way

**Found by** a model reading the outbox. On a line of 600 bytes a second, a post of 60 KB was sent over and over.

**The cause:** the outbox sent a run again 60 seconds after sealing it, whatever the line was doing.

**The fix:** the minute begins once the run has arrived, as the pongs among its pieces show, and does not end while a long message is coming in.

**Tests:** `a_post_that_takes_minutes_to_upload_is_sent_once_on_each_connection` and the one after it, in `hearth-client/tests/client/uplink.rs`.

**It costs** a later resend if a server drops an answer while the line is busy with long messages.
