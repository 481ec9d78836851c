# A walker could leave a blocked connection asleep

It was in no release. [The shortcut](../shortcut.md) dropped the outlet's note that its socket was full, so a walker flushed a socket on which the connection was waiting. That put a waker that does nothing in the connection's place.
Sending the rider back usually woke the connection, but not one that followed several groups and had already been woken for another. It would have slept until its client next spoke.

We found it by reading the change again. A walker now only queues on a full socket. The test is `a_connection_that_waits_for_room_is_still_woken_after_a_walker_has_come_by`.
