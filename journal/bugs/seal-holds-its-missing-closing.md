# A seal held back the closing that it waited for

**Found by** the aftermath checker, seed 1, once.

**How it showed.** An owner made a group private twice while offline, and a carrier delivered both edits. After a loss the seal listed the second as missing, and stayed.

**Cause.** Its author had no proof, so it was judged as new. The group was private again already, so it tightened nothing and had to wait for the seal.

**Fix.** A closing that the seal lists as missing passes it, unless it would also open something.

**Test.** `sealing::a_missing_closing_passes_its_seal_with_no_proof_though_it_tightens_nothing`.

**Cost.** A look through the missing closings for each new edit in a sealed group.
