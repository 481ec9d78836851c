# The fleet test failed whenever node 1 led the first group

- **Found by:** CI, which refused a whole submission for it.
- **How it showed:** `fleet::one_command_runs_two_copies_with_faults_and_gathers_their_reports` failed, with every promise held in its output.
- **Cause:** the test asserted that `node-1` had threads in the run's second from 1 s to 2 s. The workload kills the leader from 1 s to 2.5 s, and which
  node leads is not fixed by the seed. In six runs, the two that killed node 1 failed on that assertion, and the four that killed node 2 passed.
  CI's output also says "kill of nodes [1] from 1.00 s". The product was not at fault.
- **Fix:** the test asks that every node and the relay is gauged in most of the seconds in which none is down, and after the last restart.
  That covers four processes where it covered two, and a gauge that does not follow a restarted process now fails it.
- **Also:** tests drew their loopback networks and ports at random, and two copies could draw the same. They now claim them by holding a UDP port.
- **Wrong guesses:** that killing a majority had shown a fault of the product, and that two runs had shared a network.
- **Cost:** none.
