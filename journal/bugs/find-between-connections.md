# `group find` failed while the personal server moved to another node

**Found by** a model testing reads, once, as a failure with no majority. With two of three nodes killed, 4 of 25 searches ended `unavailable` at once, and the rest were answered as stale.

**The cause:** the majority had nothing to do with it. A call to the host fails at once while there is no connection. Other reads first wait for their view, but a search has none.

**The fix:** a search waits for a connection as long as other reads do.

**Test:** `a_search_waits_for_a_personal_server_that_is_between_two_connections`.

**The cost:** with no host, the error comes after half a second, or after up to 3 s if the host was only just lost.
