# A device that was revoked in another group went on hearing a private group's head

- **Found by** a model testing the clients (`revoked-device-keeps-hearing-heads`).
- **How it showed.** The device followed a private group, and was then revoked in another group of the host. Its calls were refused, but the probes on its open connection were still answered with the head.
- **Cause.** Such a revocation leaves no entry in the group's feed. Frames, summaries and bodies each looked at the host's list of revoked devices by themselves, and probes did not. Polls had the same gap.
- **Fix.** The `Clearance` that every head and shared body passes now looks at that list. A probe or poll that it stops also ends the follow with `Forbidden`, so that the reader does not merely go stale.
- **Test.** `a_device_that_is_revoked_elsewhere_is_told_no_head_by_a_probe_or_a_poll`, at a replica, at a node without one, and behind two relays.
- **Cost.** One look at the list for each head.
