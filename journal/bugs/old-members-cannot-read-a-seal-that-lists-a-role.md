# Open: a personal server of 0.3.0 cannot read a group whose seal lists the taking of a role

- **Found by** a model that was testing [the closings of private logs](../private-closings.md) on real processes, in two runs of two.
- **What happened:** A host was upgraded and then restored, and a reader recalled a lost taking of a role. Members who still ran 0.3.0 could then read nothing of the group, though it was public, until that edit was back or waived. Nothing was lost.
- **Cause:** The seal is in the core, and those servers cannot decode its two new kinds of closing.
- **Remedy:** Those members upgrade. There is no test.
- **Not tried:** Writing the new kinds as a further field of an old kind. An old server would pass over the field, but its copy of the core would then have another hash.
