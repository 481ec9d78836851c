# A test of carriers failed by chance

- **Found by:** the full run of the tests.
- **How it showed:** `peer add` reported no edit given, in
  `a_carrier_who_is_behind_is_given_no_text_while_a_full_disk_keeps_the_change_to_private_pending`.
- **Cause:** By the code, the carrier was killed just after it had joined, before it had stored the page of members, and
  so did not know the giver. This was not reproduced.
- **Fix:** The carrier reads the members first, as in the neighbouring tests.
- **Test:** That test.
- **Cost:** None.
