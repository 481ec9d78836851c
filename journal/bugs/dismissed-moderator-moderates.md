# A dismissed moderator or a stolen device moderated under a seal

**Found by** a model reading the project's own list of limits after a disaster.

**How it showed.** A restore lost a moderator's ban. Before the owner was back, that moderator banned a member, and the ban stayed. A stolen device whose revocation was lost could do the same.
A moderator's stolen device could also report in their place, so that the seal went without their lost bans.

**Cause.** A seal let pass whatever tightens, by the powers that the backup showed. And it waited for no root key but the owner's.

**Fix.** From version 6 of the rules, a seal waits for the root key of everyone whom it awaits. Moderation waits for its author's root key, and for everyone of higher rank.
A personal server reports by the root key first, and by its own key only once that moderation is decided. So a ban that was written offline is still in force before the seal goes.

**Tests.** `rules/doubting.rs`, of which two cases also run under version 5 and show the old outcome. On real processes, `a_moderators_ban_waits_for_the_owner_and_is_decided_before_the_seal_goes`.

**Cost**

- A moderator who has only a browser, or an earlier release, needs their phrase or the operator's waiver.
- While the owner is away, no moderator can ban or hide until the operator ends the seal. Nobody can post or join meanwhile.
- A moderator who has such an edit waiting must be online once after those who outrank them.
- One more entry for each member who reports.

**What failed**

- We first meant to hold all moderation until nobody is awaited. The seal would then go with the last report, and show lost texts just before the held bans were decided.
  Claiming those bans instead would keep the seal for ever if their author proved to be dismissed. Waiting only for higher ranks has no circle, so a device can keep back its report.
- The client first took a doubted edit for one that the seal stops. It put the edit back behind the posts that it had passed, and never reported. An existing test caught that.

**Left.** A device that was revoked by phrase, on a device that is away, can moderate once the root key has reported from a third. Waiting for all of a member's devices would have two of them wait for each other.
