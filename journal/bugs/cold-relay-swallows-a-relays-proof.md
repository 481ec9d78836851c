# A cold relay kept back a proof that the relay behind it had passed on

- **Found by** [reading](../checking-what-reaches-a-node.md).
- **Cause.** A relay that cannot tell whether the host has passed a proof sends it with its client's other messages. The link by which another relay passes on the proofs of clients who have left carries no others.
  So only the furthest of each group went on, and if the host had written past a lost entry, that one did not show the loss.
- **Fix.** A proof from another relay goes up at once, unless the client whose it is has a node already.
- **Test.** `so_do_two_cold_relays_in_a_row`. Without the fix the host had not halted after two minutes.
