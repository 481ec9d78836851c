# A saved ban was rejected after a restore, because its device had since been revoked

**Found by** a model testing the seal (revoked-ban-lost).

**How it showed.** An owner banned someone from her phone, and later revoked the phone. After a restore and `replace-key` the ban was `key_revoked`, and the seal waited for a waiver.

**Cause.** [An earlier fix](restore-forgets-revoked.md) made a revocation in any group bind under a seal. With no proof the host cannot tell the lost ban from a thief's new one,
and the revocation came back first in another group.

**Fix.** The member's other device knows that the ban was saved, and now claims it before sending it. The rules take a revoked key's closing that its own author has claimed, or that
the seal lists as missing. While the seal awaits the author, such a closing waits, so the revoked device cannot spoil it by being first.

**Tests.** `sealed::a_ban_with_no_proof_returns_though_the_device_that_made_it_was_revoked` and `sealing::a_revoked_devices_closing_with_no_proof_is_saved_only_on_its_authors_claim`.

**Cost.** Two more entries for each lost closing of a revoked device, and a memo for each claim. A thief's ban is pending until the member has reported, and is rejected only then.
A thief whose revocation no node knows yet can claim a closing and send it afterwards, as they could have sent it at once.

**Wrong guess.** Any claim will not do. A claim names an edit by an id that does not show its author, so a moderator could have passed a thief's ban with the owner's rank.

**Left.** With no proofs, a revoked device's other edits are still rejected, since nothing tells them from a thief's. So is a closing by a moderator whose role is not back, whose claim does not count yet.
