# A group and its logs on the personal server

**The problem.** A private channel has a log of its own, and so have a group's reports. The personal server took each for one more group. Models that tested 0.3.0 showed 21 faults from that and from lookups that could not say "unknown", each on real processes.

| What | Where | The rule |
|---|---|---|
| The list | `following/logs.rs`, `views/logs.rs` | `Logs` is a group with all its logs, and is whole only by the host's fresh answer. |
| Finding a post | `views/seeking.rs`, `writes/aiming.rs` | One search for reads, writes and guesses, which ends as found, absent or unknown. |
| Names | `writes/meaning.rs` | A name that a pending or lost edit has given means that edit's thing, or is refused. |
| Guards | `writes/premises.rs` | A write counts on the edits that were pending when it arrived. |
| Order | the client's `outbox/order/across.rs` | An edit waits for the verdict on one in another log, and only for one with a lower id. |
| Carrying | the client's `peer/private.rs` | Edits for a log that the two sides do not both read go with the group's. |

Below that, views, seats and stored edits are still keyed by a log's id, since each log has its own numbers, members and access.

## Choices

The options that lost were weighed by reading, and not built. Nothing here was measured for speed.

- **The host's list comes from the group's core,** which one call gives. `listGroups` with `own` looks at every group of the host, so it serves only those who may not read the core, from that group's place, and searches that name no group.
- **A private post behind a pending ban is still refused, and not queued.** The host can now judge it by its group's guards, and reports use that. But the refusal is documented, fails closed, and also covers a channel whose creation is pending, which no guard can name.
- **Order across logs is kept by holding, and not by conditions,** since `behind` stays within one log. That costs a round trip for a leaving, which was held for its own log's edits already.
- **Private logs are not wholly free of room.** If they were, someone who had signed up could found a group with 64 private channels, and have 65 views for the price of one. So they have an allowance of their own, which never stops a write.
- **Peers do not name the logs that they cannot read.** To name all of a group's logs would multiply each session's questions by up to 66, and to name only some would tell who reads what.
- **An abandoned first report is retracted as well.** Sending it as a founding is sent would have shown moderators what its author took back. Dropping both edits here would be wrong if a carrier had the report.

## Wrong guesses

- Refusing a contested name only where a private channel is involved looked enough. But a role's name decides who reads too, so the rule has no exception, and an older test that posted by such a name now uses the id.
- Keeping a lost name until a later-dated renaming looked enough. A fast clock can date a surviving renaming after the lost one, so the row also needs the entry's number.
