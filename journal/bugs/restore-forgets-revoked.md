# A revoked device got back in after a restore or an upgrade, at a relay, and under a seal

**Found by** a model testing the seal (restore-forgets-revoked, upgrade-forgets-revoked, revoked-reads-by-relay). The case of a seal came from reading.

**How it showed.** In a group whose own log lacked the revocation, the device joined, posted and read. A feed that it had open at a relay went on.

**Cause.** A node's list of revoked devices was filled only as entries were applied, and neither a backup nor an earlier release's folder has it. A relay
judged a reader again only at an entry of that group. A sealed group ignored the mark on a revoked key's runs.

**Fix.** A node whose list is not noted as whole searches its groups before it serves: the chain of closings, and the whole of what version 1 of the rules decided.
Before a frame, a node looks whether a member's device has been revoked elsewhere. If so it interrupts the servers that follow that private group, and a relay
whose feed was interrupted asks about each reader again. Under version 4 of the rules the mark binds in a sealed group too. It lets through only the device's own
report, and a closing that the seal lists as missing.

**Tests.** `revoking::a_device_whose_revocation_is_in_the_backup_…`, `formats::the_devices_that_a_releases_groups_revoked_…`,
`revoked::a_revocation_in_another_group_ends_a_feed_that_is_open_at_a_relay`, and `sealing::a_device_that_is_revoked_in_another_group_has_no_say_under_a_seal`.

**Cost.** The first start after an upgrade or a restore reads every group's closings, and all that release 0.1.0 logged. A relay that changes its upstream makes one
call for each reader of a private group. A revoked device's lost edits that have no proof are rejected at once.

**Wrong guess.** Letting the device's edits wait for the seal only put off the same rejection. The story of the upgrade once passed unfixed because a revocation from
the last seconds is replayed from the write-ahead log. The test opens stored folders, and counts only what the search found.
