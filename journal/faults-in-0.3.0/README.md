# Faults that models listed in 0.3.0

These lists describe 0.3.0. Whatever this table does not name is still open. [One page](../what-is-left-at-the-nodes.md) and [another](../limits-tried-again.md) argue that most of that has no fix.

| List | Fixed since, each with a note in [`bugs/`](../bugs) |
|---|---|
| [Faults met in a browser](web-app.md) | All 17, and the smaller ones but for the search box and some refusals that name a command |
| [Where the code disagrees with what it uses](outside.md) | All, but for the early renewal of a revoked certificate |
| [What the journal and the manual admit](from-the-journal.md) | L3, L4, L7 to L9, S2, S3, S6, S10, S11, W2, W3, W5 to W7, W9, C2, C4, C5, C11 and C12; L6, L13, S1, S4, S5, S7, S14, W10, C6, C9 and C10 in part |

`stories/` has scripts with which models showed further bugs. Each has passed since its fix. They use the rig in `known-issues/stories/lib`, and some need parts that it lacks.
