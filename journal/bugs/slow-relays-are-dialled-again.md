# Clients dialled slow relays again and again

- **Found by:** [the whole network](../whole-network.md#four-runs-and-none-carried-it), whose clients made 509,000 dials for 58,000 connections.
- **Cause:** Three waits never learned. A knock or an attempt had about 0.25 s to be accepted, so a full relay passed for a lost zone, and each alarm swept half of the list. Attempts beside an ungreeted one came at least every 8 s. And each was dropped after 25 s and replaced at once, so a relay that needed longer did its handshakes for nobody.
- **Fix:** A client allows a machine as long as one that was there has lately needed. Dials beside an ungreeted attempt become half as frequent with each one, and the later ones wait 55 s. See `link/slowness.rs`, and [the figures](../full-relays.md).
- **Tests:** `machines_that_are_slow_to_accept_a_connection_are_not_taken_for_gone_again_and_again` made 43 dials without the fix and 5 with it. `eight_relays_that_are_slow_to_greet_are_dialled_ever_less_often_and_are_waited_for` made 22 and 14.
- **Cost:** A client that has just met slow machines needs up to 3 s longer to notice a lost one, and 2 s for each lost one that it then tries.
