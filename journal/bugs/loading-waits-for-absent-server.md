# A load run ends with "loading did not finish", by chance

**Found by** a model running workloads with storms that begin at time 0.

**The cause,** as far as the plan shows one: the steps of time 0 were taken one storm after another. The first storm could give a duplicate to a server of the second, which had not left yet. With that work open, the server was never told to go offline.
Its queue then kept it away, and the tool waited two minutes for it to connect. No way was found for a plan with a single storm to ask for both.

**The fix:** the servers of all storms leave before any queue is filled. The error now names a server or reader that the tool waited for.

**Test:** `no_server_that_a_storm_keeps_away_from_the_start_is_told_to_be_connected`.
