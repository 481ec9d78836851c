# The test of dropped bodies had to fill the cache within one wait

- **Found by** a CI run at a machine load of about 300: "never happened: its file is dropped".
- **Cause.** Inferred, not proved: the failure did not recur, and the logs show no fault of the cache. Some 130 posts of 8,000 bytes had to be written, saved and cached within one wait of 90 s, and the test ignored their errors.
  It took 17 s at a load of about 150. The rule that drops files had not changed.
- **Fix.** Twenty posts of 60,000 bytes are saved before the wait begins, and each must succeed. What the test asserts is the same.
- **Test.** `a_body_that_the_cache_has_dropped_is_in_no_free_block`, which took about 3 s in each of three runs, at a lower load.
