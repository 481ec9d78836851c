# The load tool says "every promise held" of a run that broke two

**Found by** a model reading the project's records. Runs that left 476,989 submissions without a verdict, or hid retractions after 88 s, failed only for their timing.

**The cause:** the checker excused every missing verdict once any was missing, as it does in a run that is stopped. And nothing but a workload's own limits looked at the 30 seconds for a retraction.

**The fix:** only a run that is stopped is excused. A timed reader that has not reached a retraction 30 s after its acknowledgment is a violation, in every workload.

**Tests:** `a_run_that_does_not_settle_still_owes_every_verdict` and `a_retraction_that_takes_over_30_seconds_or_never_comes_breaks_a_promise`.

**Still so:** a carried copy without an answer counts only as late, if its edit has a verdict by another way. Personal servers that nobody watches are judged only by a workload's limits on `erase_ms`.
