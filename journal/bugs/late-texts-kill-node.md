# A read killed a node after an owner had answered late

- **Found by:** a model testing the nodes.
- **How it showed:** A personal server with 300 uncached posts stalled while readers asked for each, and then answered all. The next reader of the channel's first page made the node abort.
- **Cause:** `Wants::ask` noted the tokens of the open `#want`s that covered some of the texts, and then opened a new one for the rest. With 256 open, that forgot the oldest answered one, whose token was then looked up.
- **Fix:** It takes each answer at the moment that it finds it, and keeps no token across a change of the table. The other indexes in `bodies/` were read for the same mistake, and none outlives a change of what it indexes.
- **The same mistake elsewhere:** Clippy listed about 200 indexes, `unwrap`s and `expect`s in `hearth-server`, and those that hang on outside input were traced. None was found to be reachable. Six that rested on another part's word no longer panic.
  A lint now refuses a new one in the code that serves requests, unless its function says why it cannot fail. It covers the personal server and `hearth-client` too, but not `hearth-core`. Of their 276 places we read those that take what a host, a peer or a member chooses, and found none that fails.
- **Test:** `an_asker_gets_a_late_answer_that_its_own_want_pushes_out`.
- **Cost:** None.
- **Later:** The lint was extended to the rest of `hearth-server`, to `hearth-core` and `hearth-replica`, and to the store's readers, snapshots and mending. Those sites were traced too, and none was found to be reachable.
