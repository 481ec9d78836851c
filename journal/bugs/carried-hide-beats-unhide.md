# A carried hiding outranked its unhiding, if the seal did not await its maker

**Found by** a model testing the newest changes.

**How it showed.** A moderator's role, hiding and unhiding were lost in a restore. A carrier with a copy of the hiding was back first. The unhiding was reported `saved`, and the post stayed hidden.

**Cause.** A carrier [held back such a copy](carried-limit-outranks-lifting.md) only if the seal awaited its author when the copy set out. The host had it wait for the lost role, and saved it as new
when that returned. A moderator who can only hide is never awaited, so their copy went at once.

**Fix.** A carrier holds back every such copy while the seal is in doubt.

**Test.** `returning::a_carrier_holds_back_the_hiding_of_a_moderator_whom_the_seal_does_not_await`.

**Cost.** Any moderator's carried hiding, timeout or limit waits for the seal.

**Not built.** Taking the copy out of the outbox whenever the host has it wait. The role could still return while a try is on its way.

**Left.** Nothing waits for a moderator who can only hide. If they return after the seal has gone, the carrier's copy has been saved as new.
