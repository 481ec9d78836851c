# A writer's attestation was never shown as proof of a loss

- **Found by** a model testing recovery (`receipt-proves-nothing`).
- **How it showed.** Images of all nodes were put back. A personal server that had been killed just after a verdict came back first, nothing halted, and its number was given again.
- **Cause.** Only followers showed proofs, and a view is saved up to a second after a verdict.
- **Fix.** The client keeps the attestation that reaches furthest in each group, and shows it on each connection unless the view has come as far. A personal server loads its newest at the start.
- **Test.** `backups::a_verdict_proves_a_loss_though_its_view_was_not_saved`.
- **Cost.** Each attestation is decoded once more, and a start reads 1,024 of them.
