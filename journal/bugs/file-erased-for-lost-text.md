# A replica that lacked a post's text erased its files

**Found by** a chance failure of `sifting_goes_on_after_a_restart_and_erases_without_a_majority`, which restarts a node on a copy of its running cache.

**How we knew.** We had the test print what its copy held. In 3 of 55 runs on a full machine it had a post's file and not yet its text, and one of those three failed as CI had. None of the other 52 failed.
Texts and files are written by two loops with a timer each, so that copy is just what a crash could leave. The test was right.

**Cause.** A sweep kept only the parts that the current record pins. With no record it knew of none, and erased them all. It then fetched the record and the parts again, so the test failed only if it looked in between.
If no other replica had the file and its owner was away, the file was lost.

**Fix.** Each part is labelled with the entry whose version it was checked against. While the record is missing, a part with the current version's label stays.
One with an earlier label still goes, since only the record could say that a revision has kept it, and erasure must not wait for a text that may never come.

**Test.** `sifting::a_replica_that_has_lost_a_text_keeps_the_only_copy_of_its_file`, which fails without the fix. The first test is unchanged.

**A wrong guess:** that the copy had missed the file. All 55 had it.

**A review read** that a part gets its label only after it is checked against the current version, so the fix keeps nothing that was withdrawn.
