# An upgraded member can write nothing once a 0.1.0 host has a new epoch

**Found by** a model testing the operator's tools, in `old-host-epoch-freezes`. Everything but retractions stayed `pending`.

**The cause:** in a new epoch a personal server first looks up its verdicts, and did so only with `getAttestations`, which that release lacks. Each round failed before it sent anything.

**The fix:** with such a host it asks `getVerdicts`. It still does not count those edits as attested, so it fetches their proofs once the host is upgraded.

**Test:** `a_member_goes_on_in_a_new_epoch_of_a_host_that_has_no_attestations`, in which a proxy makes today's host greet as that one does. `a_member_keeps_their_edits_until_a_host_of_the_first_release_is_upgraded` has since taken its place. The story runs the real release.
