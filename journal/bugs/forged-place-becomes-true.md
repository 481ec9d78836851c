# A second restore made a forged place a true one

- **Found by** a model, as what [an earlier fix](forged-unban-outranks-ban.md) had left.
- **What happened:** A moderator forged the proof of an unban with a late place, and vouched for it. The host attested that place with its own good key. After a second restore, the unban came back with a true proof and outranked the owner's ban.
- **Cause:** An attestation gave whatever place the host had for an edit, and so did the origins of later edits that named it.
- **Fix:** The host attests no place that is only claimed. Such an edit's attestation has no origin, so its place is where it returned. A void one gets none. From version 8 of the rules, no origin names it.
- **Test:** `a_forged_place_does_not_become_a_true_one_by_a_second_restore`.
- **Cost:** After two losses, honest edits with void proofs rank in the order in which they first came back. Attestations that 0.3.0 has given stand.
