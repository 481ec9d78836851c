# A device listed a saved post as rejected

- **How it showed:** A phone wrote a post that its paired laptop delivered, and only the laptop had the proof. After a restore and a ban, the phone sent the post as a new one and listed it as rejected. The laptop's proof then had it saved.
- **Cause:** After a loss, a rejection is not final while a proof may come, but the phone reported it as final.
- **Fix:** An edit from before the loss that is rejected with no proof is listed as pending, with `why: unknown`, until the server has synced with each paired device (`home/store/unmet.rs`). If that sync brings a proof, the edit is sent again with it.
  A revoked device cannot sync, so it goes on saying `unknown`.
- **Test:** `a_device_that_lacks_the_proof_of_a_saved_post_never_lists_it_as_rejected`, which was the expected failure. It now also follows the post until it is saved.
- **Cost:** A real rejection of such an edit is reported late, for as long as a paired device is away and not removed.
- **What is left:** Only paired devices are waited for. A proof that a carrier alone holds can still overrule a rejection that was listed.
