# Catching up over a thin line sent everything several times

- **Found by** a model testing nodes (`catch-up-chokes-on-copies`).
- **How it showed.** A node behind 10 Mbit/s needed a log of 41 MB, and was not ready after 100 s.
- **Cause.** A follower that acknowledged nothing for 400 ms was sent its items again, while a load of some megabytes was still on its way. The measured trip did not show that queue yet.
- **Fix.** After a large append, the follower does not count as stuck until it has echoed the time of a later packet. Links keep their order, so by then it has had the append or never will.
- **Test.** `a_follower_on_a_thin_line_is_sent_what_it_missed_about_once`, for which the simulator got lines of limited width.
- **Cost.** A large append that really is lost is sent again about one round trip later.
- **A second cause,** found by a model that ran the story again. Its link still carried 110 MB for a log of 41. The other replicas asked the empty node for every text that they lacked, and again as it caught up.
  An empty cache is now asked only when a move waits for the answer: `a_node_on_a_new_disk_is_not_asked_for_the_texts_that_the_others_lack`.
  The story then took 39 s, and its link carried 43 MB.
