# The stories of open bugs, and tests that need root, passed whatever happened

- **Found by:** a model reading the project's records.
- **How it showed:** `known-issues/run.py` exited with 0 with `false` as the program. Thirteen tests passed without
  running if they could not mount a disk.
- **Cause:** Both only printed what had gone wrong.
- **Fix:** A story that reaches no finding fails the run, and so does one that passes unless it is listed as a race.
  Under `CI`, which `.ci/run` sets, a test that cannot set itself up fails.
- **Test:** `a_story_that_reaches_no_finding_fails_the_run`.
- **Cost:** CI needs root.
