# A seal waited for a device that had never heard of its group

**Found by** the random test of disasters, in seed 242038.

**How it showed.** Both of an owner's devices were online after a restore, and her group stayed sealed until the operator ended that.

**Cause.** A report names all of a member's devices, since any may hold a lost ban. A device reported only to the groups that it knew.

**Fix.** `listGroups` with `awaiting` lists the groups whose seals wait for the asker's key. After a loss, a personal server asks that for each member who has other devices, and reports to those groups without following them.

**Test.** `a_device_reports_to_the_seal_of_a_group_that_it_has_never_heard_of`. The story that it replaces was an expected failure.

**Cost.** On a host that has had a loss, each such member makes one or two calls 2 s after connecting, and then ever more rarely, down to twice an hour.
While anyone asks, each node reads about 50 groups' cores a second. With 3,000 groups a device therefore learns of a seal a minute late, or more. Neither was measured under load.

**Not built.** Listing all of a member's groups needs no new field, but reads every group for each member. It would have to be repeated too, as the member's joining may return later.
