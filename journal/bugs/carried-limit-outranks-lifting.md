# A channel was read-only again, though its lifting had been saved

**Found by** the random test of disasters (seed 41091).

**How it showed.** An owner with no host made a channel read-only, and a peer took that edit. She later lifted the limit, and both were saved. After a recovery the peer was back first.

**Cause.** The peer's copy had no proof, so it passed the seal as a new edit. Against a new edit the stricter prevails, and the lifting returned void.

**Fix.** A carrier holds back such a copy while [the seal is in doubt](carried-hide-beats-unhide.md), since its author has the proof. It does so too until it can know whether there is a seal.

**Test.** `returning::a_carriers_copy_of_a_limit_does_not_outrank_its_lifting`.

**Cost.** An absent moderator's carried hiding, timeout, limit or taking of a role waits until the seal is ended.

**A regression.** At first the carrier held such copies in every group while any of its own edits were returning, so a join that waited for one seal stopped its deliveries everywhere.
A model testing recovery from outside found it. The hold is now for each group: `sealed::a_carrier_whose_join_waits_for_one_seal_delivers_to_other_groups`.

**Wrong guesses.** Ranking one key's edits by their times would let an old unban lift a new ban after a clock was set back. Having the rules hold an awaited device's edits until
it reports would let them race what they had answered, [as they once did](unproven-undo-overtakes.md).

**Later.** A carried ban could still outrank its unban. The unban's proof now [names the ban](../ranking.md), so it prevails whichever is back first, and a seal [holds the copy](dismissed-moderator-moderates.md) until its author's root key has reported.
Only a lifting that nobody has a proof of can still yield.
