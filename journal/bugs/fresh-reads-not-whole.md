# Reads that were not stale lacked texts and names, or had wrong counts

- **Found by** models testing answers and holding a record against the promises: `long-posts-unavailable`, `pins-too-large`, `reaction-counts-differ`,
  `banned-reaction-counted`, `names-ahead-of-number`, `pins-lack-names` and `failover-blanks-fresh-read`.
- **Cause.** Each read waited for some of what it needed, and then took whatever the view held, in several looks. Long texts pushed each other out meanwhile.
  A missing page counted as empty. A refused, stale or shortened reply counted as "nobody has this body".
- **Fix.** `read`, `pins` and `members` say what they need, and `views/whole.rs` takes the answer in one look. It is stale if anything is lacking. A body is `unavailable`
  in a fresh read only if the host confirmed so after the read began. A read keeps the bodies that it has seen, and ends where its room does, as `getPosts` now does too.
  A count that needs a missing page is left out. A node that may not give out bodies marks such a reply stale.
- **Tests.** `whole_reads.rs` in the end-to-end tests, and `a_reaction_whose_count_needs_a_missing_page_is_left_out`.
- **Cost.** A read with an unavailable post asks the host again. A read waits for as long as something new comes every five seconds. A call asks for 128 bodies, not 200.
  `pins` past 32 MiB or 1,536 pages is stale until `--list` names one list.
