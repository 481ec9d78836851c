# A frame could wait for a connection that had gone to sleep

It was in no release. A connection's turn flushed its socket, asked its parts for messages, and flushed again only if they had any.
A walker could fill the socket in between and send its rider back. If that same turn took the rider in, it had nothing to say and rode again, and nobody waited for room.
The rest of the frame then stayed unsent until the group's next frame, the client's next message, or a minute's end. Nothing was lost or out of order.

We found it by reading. A turn now always ends with a flush. The test is `what_a_walker_leaves_unsent_during_a_turn_is_sent_with_no_other_reason_to_wake`, whose message took 60 s before.
