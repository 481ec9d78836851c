# Readers stayed with a node that gave no texts

- **Found by:** a model testing the nodes.
- **How it showed:** One node's disk of attachments hung. From 20 s on, every new post was `unavailable` to its readers and every read was stale, though the other two nodes had the texts. `/ready` and `/serving` answered 200.
- **Cause:** Such a node gives out no bodies, but went on answering from its own replicas.
- **Fix:** It passes reads and feeds on to the nodes that say that they serve the shard from sound disks (`bodies/stand_ins.rs`). With none, it answers as before. It is not ready, and not serving while another node is ready.
  Telling clients to move was not chosen, since it would not help one that knows only this node, or is behind a relay.
- **Test:** `a_node_whose_attachments_hang_has_others_answer_its_readers`.
- **Cost:** Those reads take one more hop. A rolling restart waits for such a node.
