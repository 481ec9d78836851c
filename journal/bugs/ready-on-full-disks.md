# `/ready` went back to 200 when the last disk filled

**Found by** a model checking a record of requests, in `ready-on-full-disks`. An alert on `/ready` cleared just as writes stopped.

**The cause:** an exception that was made so that a load balancer would keep some node.

**The fix:** the exception is gone, since a balancer now [goes by `/serving`](balancer-drops-all-nodes.md).

**Test:** `nearly_full_disks_refuse_writes_until_there_is_room` waits until no node is ready and some node is serving. It had waited for a node to be ready.
