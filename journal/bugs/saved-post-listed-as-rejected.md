# A device listed a saved post as rejected

- **How it showed:** A phone wrote a post that its paired laptop delivered, and only the laptop had the proof. After a restore and a ban, the phone sent the post as a new one and listed it as rejected. The laptop's proof then had it saved.
- **Cause:** After a loss, a rejection is not final while a proof may come, but the phone reported it as final.
- **Fix:** An edit from before the loss that is rejected with no proof is listed as pending, with `why: unknown`, until the server has synced with each paired device (`home/store/unmet.rs`). If that sync brings a proof, the edit is sent again with it.
  A revoked device cannot sync, so it goes on saying `unknown`.
- **Test:** `a_device_that_lacks_the_proof_of_a_saved_post_never_lists_it_as_rejected`, which was the expected failure. It now also follows the post until it is saved.
- **Cost:** A real rejection of such an edit is reported late, for as long as a paired device is away and not removed.
- **What is left:** Only paired devices are waited for. A proof that a carrier alone holds can still overrule a rejection that was listed.

## Why no system seems able to end that

Take two pasts. In one, a carrier delivered the post, was told `saved`, and went away with the only proof. In the other, it never delivered it. After the loss, the host and all the author's devices hold the same bytes in both, and the post is rejected as a new one.

| Attempt | Why it fails |
|---|---|
| Say `unknown` until the carrier has synced. | A carrier passes edits on, so the author does not know who has one, and any of them may never return. In the second past the post would have no verdict for ever, against promise 3. |
| Make the rejection final, by abandoning the post. | In the first past that loses a post which was saved, read and perhaps answered. |
| Have a carrier hand over the proof before the post counts as saved. | The author is offline, which is why it was carried. |

So either a rejection can be overruled or a saved edit is lost, and promise 3 names the first. [A later review](../limits-tried-again.md#a-carriers-proof-overrules-a-rejection-w1) did not refute this.
