# A relay that had fallen behind a busy node caught up too slowly, and its readers saw retractions late

- **Found by** reading the counts of [the second run](live-edits-leave-their-replicas.md#the-second-run-at-full-size) of `overload/lost-zones`, second by second.
- **How it showed.** This delay came after the acknowledgment. Until the killed zone returned, no retraction took over 2 s to be hidden. Then the relays gave up probes and changed nodes, and their readers fell up to 40 s behind.
  From second 47 the median reader was behind too, and was still 9 s behind half a minute later. The hot group's two nodes were full, and their reads waited for credit 14 to 49 times a second.
- **Cause,** from those counts and from reading. No trace of ours showed it, since our copies starved the relays first.
  1. A node keeps a busy group's frames for about six seconds, and a new feed has none. So a relay that changes nodes is read for from the log, 1,024 entries at a time.
  2. Those reads were charged to the credit for checks of access. On a full node that is a tenth of a core, for all relays and all checks together. The group meanwhile grew by about 5,000 entries a second.

  The line's own comment said that it gave way to nothing. It had its own threads, but shared their account.
- **Fix.** Such a read counts as a feed's, and needs no credit. Its work is bounded by what the relays lack, and by three threads.
  A node's feeds and its relays' links also have threads of their own now. They used to stand in line with the node's own clients, and in `one-core-day` a storm of those stopped the frames for up to 25 s.
- **Test.** `a_relay_that_is_behind_waits_for_no_credit`.
