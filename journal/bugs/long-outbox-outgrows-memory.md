# A long outbox took all of a personal server's memory

- **Found by:** a model testing the limits of 0.3.0, with [this story](../faults-in-0.3.0/stories/long-outbox-outgrows-memory.py).
- **How it showed:** With 512 MiB, a server was killed after about 7,000 queued posts of 60 kB, and again at each start.
- **Cause:** The client's outbox held the text of every pending edit, and a start read them all at once. So did the end of a return after a loss, and the release of a restored server's texts.
- **Fix:** An edit can be queued with its text [left on the disk](../long-outboxes.md). The client asks for the next few when their turn comes. A start reads none.
- **Tests:** `queued_texts_take_no_memory_and_all_arrive_after_a_restart`, which failed before, and three tests of the client in `long_outbox.rs`.
- **Cost:** Such a text is read again each time that it is sent. The first sending after a start waits for one read.
- **A regression,** found by a model testing this fix. Edits that go in runs of their own, as a paired device's and returning ones do, each had a loan. Their reads ended in any order, so a chain of 600 left backwards and took 25 s where it had taken 0.4. Such edits keep their texts in memory again.
- **What is left:** Those are read a thousand at a time, and pile up while a host that is in reach gives no verdicts. Each pending edit still takes some memory, and a start decodes them all before it answers.
