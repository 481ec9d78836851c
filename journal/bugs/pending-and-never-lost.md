# Edits stayed pending behind an absent member's lost edit

**Found by** the random test of disasters (seeds 32047, 32158, 32169 and 33111), a model testing the seal (pins-return-slowly), and one testing members' servers (lost-link-blocks-paired).

| How it showed | Cause | Fix |
|---|---|---|
| A stranger's join by a lost invite was never listed as `lost`. | The host tells a stranger nothing, so the join itself is sent to find out. Behind a seal the client may pause for 10 seconds, and the empty queue forgot its age after 5. | A queue is kept until the edit that it sent is answered. |
| An owner's 12 edits waited behind the taking of a role, which followed its lost giving. | The giving waited for a joining, which has no id, so the outbox took it to be on its way. | The outbox is told of those waits too. |
| 45 pins took 137 seconds to return, and 0.3 before. | A list's pins return in order, and three were of lost posts. Each held the list for 45 seconds. | Such a pin holds up only the pins of its own post. |
| A paired device never saved an edit that merely followed a `lost` one. | It unchained only with its own key, though it held the other device's signature for that. | It uses that signature. |
| A paired device kept a reply `pending` that its author's device listed as `lost`. | A trace showed that the wait was never reviewed, as happens when the edit is sent before a sync has stored it. The host's answer then never changed. | The next answer has it reviewed again. |
| From reading: on a link that broke often, nothing became `lost`. | Each new connection began the 45 seconds anew. | Only the first three do. |
| From reading: after a restart, a `lost` edit held up those that set the same thing. | It was put in the order again, and taken out only when it first became `lost`. | It is taken out whenever it is parked. |

The record of seed 32158 was not kept, and it did not fail in eight more runs of the same build. The first cause was inferred from the record of 32047, which failed once in seven.

**Tests.** In `waits::tests`, `a_strangers_join_is_stranded_…`, `an_edit_is_stranded_though_…` and `the_client_is_told_of_an_edit_that_is_parked_for_a_joining_or_a_right`. In `order::sealed`, `a_returning_pin_…` and
`a_returning_role_…`. `stranded::a_paired_device_frees_an_edit_from_a_lost_one_that_it_only_follows`. The last row has none.
`an_edit_that_was_not_on_the_disk_…` covers only the waits' half of its fix, and no test forces that race. A script of it failed in 3 of 3 runs before the fix, and 0 of 8 after.

**Cost.** A pin that returns late goes to its place as of then, so the list's order can differ from the lost one. Returning pins still take a round trip each.

**A revoked device's edit that returned unseen.** In seed 33096 such a retraction was back in the log, and the member's other device still listed it as `refused`. That device asked the host
only once, and afterwards relied on its view, which can jump or be gone. It now asks about every edit that failed for its key: every 2 seconds on a new connection, and later once a minute.
The seed's record was not kept. `returning::a_revoked_devices_retraction_that_returns_unseen_is_listed_as_saved` shows the same fault with a rejection.

**A second wait.** In seed 44099 a post was still pending after 85 seconds, behind a lost post and a lost join. The client seems to have held it until those were listed as `lost`, and it then began 45 seconds
of its own. An edit that waits for one which is parked and lost is now lost at once. `waits::tests::an_edit_that_is_first_sent_behind_a_lost_one_…` shows that wait. That it was this seed's cause is inferred from its record.
