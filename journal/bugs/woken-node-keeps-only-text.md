# Texts that went through a node as it woke were cached there alone

- **Found by** a model checking its record of clients' requests against the promises.
- **How it showed.** One node of three hung for 7 s, and a member's posts were saved through it as it woke. After that node got a new disk, 18 of 18 texts were unavailable while their owner was offline.
- **Cause.** Bodies were sent to the replicas once, and a run as often as it took. The others had closed the node's links, so both were lost, and only the run went again.
  Likewise a replica drops a body after 6 s, while a run can wait for 20.
- **Fix.** Bodies stay with their run until it is answered. If it is saved, and a link has opened meanwhile or over 5 s have passed, they are sent again (`admission/shipping.rs`).
- **Test:** `outages::a_text_that_is_sent_through_a_node_as_it_wakes_is_cached_by_another`. The case of the long wait has no test of its own.
- **Cost.** The memory of unanswered bodies is held for as long as the budget already counted it. After a link opens, the bodies in flight go twice more, since the other links come back a moment later.
- **Not chosen.** To send them with each new try of the run, which an overloaded leader causes many times a second.
- **Left.** A replica that is away when a text is saved gets it only when a reader asks there, or when its shard moves.
