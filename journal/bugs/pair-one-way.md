# A paired server that does not listen synced up to 30 s late

- **Found by** a model testing the clients.
- **Cause.** Only the side that dials could begin a meeting, and its pause doubled while it had no news.
- **Fix.** It keeps the line open after a meeting, and the listener tells it of news (`peers/nudging.rs`). Both must say that they know how.
- **Test:** e2e `pairing::a_paired_server_that_does_not_listen_is_told_of_news`.
- **Cost.** One open connection for each such pairing, with two small messages every 5 s.
- **Not chosen.** A meeting every second, since each one asks the host about every group.
