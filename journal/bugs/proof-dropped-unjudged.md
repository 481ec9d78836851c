# A client dropped its proof of a loss before the host had judged it

- **Found by** [reading](../checking-what-reaches-a-node.md#what-is-left).
- **Cause.** A view held only its newest proof, which the first frame of a new connection replaced.
- **Fix.** It [keeps the earlier ones](../kept-proofs.md), on disk too, and shows them again.
- **Tests.** The three in `hearth-client/tests/client/proofs.rs`. All fail if kept proofs are not shown.
