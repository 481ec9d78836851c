# An abandoned post to a channel with a bad block stayed `busy`, and held back the channel's closing

- **Found by** a model testing the day's fixes, as a gap in [an earlier one](lost-block-stops-shard.md).
- **How it showed.** The owner followed the manual: she abandoned her waiting post and closed the channel. The post stayed pending, and so did the closing and all her later ordinary edits to the group.
- **Cause.** The leader stopped a post by its channel alone. A client keeps an abandoned edit until the host rejects it, and `busy` halts its queue. The earlier test had no outbox.
- **Fix.** A post that has its verdict, or is abandoned or retracted, needs no page, so it is proposed (`is_settled`, in `state/dead_ends.rs`). If its rows cannot be read, it waits as before.
- **Test:** `damage::a_post_that_needs_a_block_that_no_node_has_waits_and_stops_nothing_else` now also sends a saved, an abandoned and a retracted post again.
- **Cost.** For each post to such a channel, the thread that proposes reads up to three rows, which may be on disk. Other edits cost nothing more.
- **What is left.** A run is stopped whole. A withdrawn post that shares one with a post that still waits gets its verdict only once that is withdrawn too, or the channel is closed.
  That has ended since: `remainder`, in the same file, proposes the withdrawn posts of a stopped run by themselves.
