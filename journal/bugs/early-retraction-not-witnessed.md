# A retraction that had overtaken its post was not witnessed

**Found by** a model testing members' return after a loss (early-retraction-not-witnessed).

**How it showed.** A post was written offline on one device and retracted on another. After a restore the first device sent it, and newcomers read it while the second was away.

**Cause.** Witnesses looked only at retractions of saved posts, since they carried one back only once its post was there.

**Fix.** They keep every saved retraction, and note whether its post was saved. If it was not, it has no replies, and the retraction goes back at once.

**Test.** `retracted::a_witness_brings_back_a_retraction_that_overtook_its_post`.

**Cost.** None beyond that of any [witnessed retraction](restore-revives-text.md).
