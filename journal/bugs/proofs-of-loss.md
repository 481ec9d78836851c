# A client's proof of a loss did not always count

- **Found by** a model testing the replicated log on real processes (`images-own-backlog`, `images-lost-group`, `images-reader-no-frame`,
  `halted-group-reads-fresh`, and the second half of `images-fork`).

| How it showed, after images of all nodes were put back | Cause | Fix |
|---|---|---|
| A reader's own backlog passed her number while her proof was checked. | The check ran beside her submissions. | Her connection's runs for that group are told to retry until the proof is judged. |
| Others' edits had passed her number, and nothing was noticed. | Only numbers were compared. | A frame's hashes, a view's or checkpoint's root and an attestation's verdicts are compared too. |
| A group that was founded after the images vanished in silence. | A proof of an unlisted group was dropped, as was any proof that came before a node had a leader. | It is held against a confirmed catalog, and kept until it can be judged. |
| A reader who had loaded a view and had no frame showed nothing. | Only frames were kept. | The client keeps the view's header too, and `#seen` takes all four kinds. |
| A halted group's reads were fresh, with retracted text. | Only admission looked at the halt, and only for that group. | One proof halts the host's writes, confirmations and bodies. |

- **Tests.** `hearth-server/tests/server/proofs.rs` puts the images back in place. So does the checker's `images` disaster.
- **Cost.** Each `#seen` now costs a read of that frame's entries, on two threads at most. A client that reconnects to a node which is behind it, or has no replica
  of its group, may have its first runs put off by 50 ms. One proof now stops the whole host until `recover`.
- **Not chosen.** Holding everybody's writes to the group while a proof is checked. Any reader that is ahead of a follower could then hold up a group, and edits that
  pass meanwhile are no worse than those that came a moment sooner.
- **Left.** A root that needs over 65,536 entries was not compared, until [a later fix](old-fork-goes-unnoticed.md). A relay passes a proof on after up to 50 ms, so a backlog through it
  could pass first. Relays now send it ahead of that client's runs, which `a_backlog_cannot_pass_the_proof_that_went_before_it_through_relays` tests.
