# A test of late proofs went on although its edit had been rejected

- **Found by:** a rehearsal of CI.
- **How it showed:** `a_proof_counts_though_another_device_has_brought_its_edit_back_as_a_new_one` failed at "the later one holds", in 8 of 12 copies that ran at once.
- **Cause:** The test took the phone offline without waiting for it to see the moderator's limit. The phone's own limit then rightly met `conflict`, so no proof
  of a saving existed to outrank anything. All eight folders held that rejection. The first guess, that the ranking had lost a proof, was wrong.
- **Fix:** The test waits until the phone has seen the limit, and asserts that the phone's edit was saved before the disaster.
- **Test:** That test. Twelve copies of twelve then passed.
- **Cost:** None.
