# A large personal server is cut off for ever by its own poll

**Found by** a model that was fixing [the overload after a storm](storm-never-ends.md), in the first run with that fix. The largest personal server lost its connection every two seconds from second 79 on, and its views never settled.

**The cause:** the terms of a group's summaries name every member of the server, and a new connection sent those of all groups in one poll. With 1,000 members, 18 groups that are set aside make that longer than the 1 MiB that a server takes.
The server closed the connection, and the next one sent the same poll. A storm makes that many groups busy.

**The fix:** one poll carries at most 512 KiB of terms. The other groups wait for the next, 1.6 s later.

**Test:** `a_server_with_many_members_and_busy_groups_gets_their_summaries_on_one_connection`.

**The cost:** after it connects, a server of 1,000 members takes up seven busy groups in each poll.
