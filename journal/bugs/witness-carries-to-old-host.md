# A witness gave its grounds to a host that was too old for them

- **Found by:** the full run of the tests.
- **How it showed:** On a loaded machine, the retraction went out before the server had left that host.
- **Cause:** Only a reply to `getAttestations` shows such a host, and the witness did not wait for one.
- **Fix:** It asks for one before it carries.
- **Test:** `a_witness_leaves_a_host_that_has_no_seals_and_brings_the_retraction_once_it_is_upgraded`, which failed in
  one run of four.
- **Cost:** One call for each round of carrying after a disaster.
