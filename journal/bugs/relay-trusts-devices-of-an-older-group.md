# A relay let in a device that the nodes refused

A private group whose founding comes back with no proof passes for one that was founded after the loss, so its devices need no [vouching](../vouching.md).
A later proof can show that it is older. It is then sealed, and from then on the nodes want each device vouched for.

A relay asked whether a group needs vouching only once, when it fetched the members. If that was before the proof, it let in every member's device once the seal had gone, a stolen one included.

The rule is now that a relay's list of members counts only if it was fetched after the last entry by which a seal waits. That entry also ends the waivers that the relay has noted,
which a feed that began on a lagging replica could otherwise have carried from one loss to the next. That second case was only read from the code.

It was found by reading. `a_stolen_device_reads_nothing_at_a_relay_that_took_its_group_for_a_new_one` fails without the fix: the node refuses the device, and its feed at the relay never ends.
