# A used invite let someone in again after a restore

**Found by** a model testing the operator's tools.

**How it showed.** Someone joined a private group by a link for one use, and a restore lost that. She stayed away, the seal ended, and another account joined by the same link.

**Cause.** Only the joiner's own server could bring back the join that spends the use.

**Fix.** The owner's server witnesses each join that spends an invite, and brings it back before it reports. New joins wait for that report.

**Test.** `an_owner_brings_back_the_use_of_an_invite_before_reporting`.

**Cost.** Two calls by the owner's server for such a join, and a place among the 10,000 runs that it keeps for the group.

**Left.** The use is free again if the owner's server never saw the join, or if the joiner abandons the lost join first. Ending every earlier invite at a disaster would cover that, but would undo saved edits. It was not tried.
