# A client dropped its proof of a loss before the host had judged it

- **Found by** [reading](../checking-what-reaches-a-node.md#what-is-left).
- **Cause.** A view held only its newest proof, which the first frame of a new connection replaced.
- **Fix.** It [keeps the earlier ones](../kept-proofs.md), on disk too, and shows them again.
  At first it let go of one on two relays' word or after 20 seconds at a node. It now needs [the host's signed receipt](../kept-proofs.md#the-receipt), which also makes it harmless that a cold relay drops one.
- **Tests.** Those in `hearth-client/tests/client/proofs.rs`, of which `a_proof_outlasts_any_number_of_relays_that_give_no_receipt` replaces an expected failure. `a_question_through_relays_gets_a_receipt_or_halts_the_host` has real nodes and relays.
