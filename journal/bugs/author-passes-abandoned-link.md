# A server let an edit pass others by way of a link that it did not know to be abandoned

- **Found by** a model that ran further seeds of the client's property test of order (652).
- **How it showed,** in that test only. A hiding was saved ahead of a post, a closing of a channel and a change of profile that were written before it.
- **Cause.** The host rejects an abandoned edit as it comes, which frees what follows it. The client allowed for that only if it had seen the abandonment pending, and so not after a restart or if another device had made it.
  It sends moderation first, and another device's edits one by one. So the link and the hiding reached the host ahead of the edits before them. A carrier had been suspected, wrongly.
- **Fix.** A link that may reach the host ahead of its own `after` is still sent, but nothing behind it is, until that `after` has its verdict. That needs no knowledge of any abandonment.
  At first it made [a paired device's moderation crawl](paired-moderation-crawls.md). It was also undone for a while, when it was [wrongly blamed](peers-test-strands-an-edit.md) for a failure in CI.
- **Tests:** client `order::devices::moderation_passes_nothing_by_way_of_a_link_that_another_device_has_abandoned`, and seed 652 in `order::random::no_edit_passes_another_where_a_link_of_their_chain_is_abandoned`.
- **Open.** Edits that are sent in order can be told to wait, because their chain begins with a slow post or with one that names a missing edit. Until the client has unchained them, a later edit
  can pass them by way of an abandoned link. By reading, the edit that is passed may be a ban, though no text passes one. Of 20,000 scripts with many abandonments, 6 met this case.
  `order::random::no_edit_passes_one_that_is_chained_to_a_stuck_edit_by_way_of_an_abandoned_link` shows it, as an expected failure.
- **What failed.** To wait likewise behind every post to a slow channel mended neither of those two seeds.
- **Not chosen.** To send no chain ahead of its verdicts, which would cost a round trip for every two edits of any backlog. To recall saved abandonments at a restart, which would miss another device's.
