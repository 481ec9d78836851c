# A relay could make a view seem fresh while it kept back a retraction

- **Found by:** a model reading what reaches the nodes.
- **Cause:** `#head`, `#heads` and `stale` were not signed.
- **Fix:** The host signs each round's heads with a root of its readers' nonces, and a client takes no other head.
- **Test:** `no_false_head_makes_a_view_fresh_by_probe_or_by_poll`, and `a_relay_cannot_pass_the_host_off_as_one_that_signs_no_heads`.
- **Also found by that test:** A true head counted as progress, even if the view had not reached the one before. So once its patience had doubled twice, a reader stayed for ever with a server that sent heads and no frames.
  Such a head now counts for nothing.
- **More:** [signed-heads](../signed-heads.md) has the argument, and the options that lost.
