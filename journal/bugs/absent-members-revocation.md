# An absent member's revoked device reads after a disaster

**Found by** a model reading the project's own list of limits after a disaster.

**How it shows.** A restore loses a revocation. Its member stays away, and nobody who is back had seen it. The seal ends, and the stolen device reads the private group.

**Cause.** A seal waits only for the owner and the moderators.

**What was tried.** [A patch](../experiments/losses/await-every-member.patch) has a private group's seal wait for the root key of every member. With it, 2 of the 21 end-to-end tests of seals failed, both on whom the seal awaits.
Any one absent member would keep the seal, and so would each member who has only a browser. The operator could only waive them, which lets the same device in.
Refusing just the devices whose root key has not been seen would avoid that. That is [the fix](../vouching.md).

**Tests.** `an_absent_members_stolen_device_reads_nothing` was an expected failure of the rules alone, and now asks a node and three relays. `a_stolen_device_reads_nothing_while_its_member_is_away_and_their_others_read_once_they_are_back` has real personal servers.
