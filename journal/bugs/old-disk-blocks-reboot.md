# One old disk kept a rebooted majority from ever going on

- **Found by** a model testing the operator's tools (`old-epoch-disk-blocks-reboot`, `forked-image-outranks-majority`).
- **How it showed.** After a power cut two nodes came back whole, and no shard got a leader. The third had a disk from before a recovery, or an image from when it was alone, on which it had elected itself.
- **Cause.** The survey resumed only if all claims were of one epoch, and ranked them by their terms. Only a leader has such a copy set aside, and after a reboot there is none without the survey.
- **Fix.** A claim from an epoch before that of the shard's members, or from a disk that is known to be old and may have gone on alone, counts as lost data. It is neither ranked nor asked for a vote.
- **Tests.** `a_disk_from_before_a_recovery_does_not_hold_up_a_majority_that_has_rebooted` and `an_image_from_before_the_growth_does_not_outrank_a_majority_that_has_rebooted`.
- **Cost.** None.
