# Faults that models listed in 0.3.0

These lists describe 0.3.0. Whatever this table does not name is still open, and most of it has no test.

| List | Fixed since, each with a note in [`bugs/`](../bugs) |
|---|---|
| [Faults met in a browser](web-app.md) | 1, 2, 3 and 5, and the punctuation of 8 |
| [Where the code disagrees with what it uses](outside.md) | 3, and the punctuation of 7 |
| [What the journal and the manual admit](from-the-journal.md) | L3, L4, S2, S3, S6, S10, W2, W5 and C2; L13, S5, S11, S14 and C9 in part |

`stories/` has scripts with which models showed further bugs. They pass now, but for `wide-outbox-stalls-its-server`, `long-outbox-outgrows-memory`, `serial-slow-disk-stops-elections` and `old-members-lose-group-whose-seal-lists-a-role`. They use the rig in `known-issues/stories/lib`, and some need parts that it lacks.
