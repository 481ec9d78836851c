# An owner with three queued closings never reported

**Found by** the random test of disasters, in seed 720008.

**How it showed.** An owner queued a ban and two removals of one member. After the recovery none got an answer, and the group stayed sealed until the operator ended that.

**Cause.** The three went in one run, whose conditions named the first. The client passes on no wait for a run's own conditions, and a doubt names the doubted edit itself, so that was dropped too.
The server waited for those answers before the root key's report, and the host waited for that report.

**Fix.** A doubt is always passed on, and an edit that follows a doubted one counts as answered.

**What was guessed wrongly.** We first mended only the doubt. The test still failed, since the second edit's wait for the first is dropped as well.

**Test.** `a_doubted_closing_that_a_later_one_in_its_run_waits_for_does_not_keep_the_seal`.

**Cost.** None.
