# A new assertion expected a revocation to be saved as soon as `flush` ended

- **Found by:** a rehearsal of CI.
- **How it showed:** `a_revoked_device_is_kept_out_of_later_groups_by_servers_without_the_root_key` failed on a busy machine, and 4 of 4 times when run again
  there.
- **Cause:** A revocation may overtake its author's join. It then holds in the group, but is rejected as `not_member`, and the personal server sends it again
  within a second.
- **Fix:** The test asserts at once that the revocation has one of those two verdicts, and then waits until it is saved.
- **Test:** That test.
- **Cost:** None.
