# The wait for a lease used up a proposal's time

- **Found by** a model testing the [lease](late-node-admits-revoked.md), which caused it.
- **How it showed.** With 2.2 s each way on every line, no post was acknowledged in 50 s. Before the lease, 10 were.
- **Cause.** If a round trip takes longer than the lease's 3 s, a batch waits for the next answer before it is proposed. That wait and the trip for its commit both counted against its 5 s, and each retry began again.
- **Fix.** A batch has 5 s to be proposed, and 5 s from its first proposal to be answered (`admission/forward.rs`). In the case that first showed it, 8 posts are now acknowledged.
- **Test,** the server's: `lagging::a_post_is_saved_though_every_line_is_slower_than_the_lease`.
- **Cost.** A sender whose batch had to wait may be told to retry after up to 10 s, instead of 5. Each batch keeps one more time.
- **Left.** A replica whose own trips take over 3 s has no lease to pass on. The tester once saw a node that reached only such a leader answer `retry` throughout, where it had saved before the lease. No fix was tried.
