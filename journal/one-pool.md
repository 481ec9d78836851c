# All tests in one pool

CI took 19 minutes on 32 cores, and most of those cores were idle. `cargo test` runs one test program at a time, so each of 24 programs waited for its slowest test. The load tool's tests also took turns, because
they pinned the same cores, and the simulator tried its seeds on one thread.

`./test.sh` now gives all tests to `cargo nextest`, longest first, with three slots for every two cores. The load tool's tests pin nothing, and the seeds share four threads. We changed these together, so their gains are not known apart.

| Run | Building | Tests | The whole of CI |
|---|---|---|---|
| Before | | | 1,116 s |
| The pool, 1,763 tests | 180 s | 343 s | 551 s |
| The pool, 1,810 tests, with more of the slow ones started first | 175 s | 342 s | 544 s |

The tests add up to about 10,000 s, two thirds of it end to end. While those run, the cores are 4 to 12% idle, so more slots would gain little and risk timeouts. The next gain has to come from the build,
where the server and the personal server each take over a minute, and from tests that wait out the product's timers of 30 and 60 s.

## What the pool showed

- **Process ids wrap within seconds,** since threads use them too. One test that starts no process was killed. The harness signalled every process that `hearth dev` had listed, even one that had ended long before.
  We infer that this was the cause; the kernel had killed nothing for lack of memory. The harness now checks the process group first.
- **The lints removed the browser tests' packages.** `npm ci` empties its folder, and the browser tests now begin while the lints still run. Both install in place, under one lock.
- **A browser test lost its button.** It posted, pointed at an older post, and waited for that post's buttons, which never showed. We infer that the new post appeared only then, and moved the older one from under the pointer.
  The test now waits for the new post, and the harness points again if the buttons have gone.
- **The load tool's readers left too early.** `small/silence` twice reported a post that never became visible, on starved cores. Every body that was asked for had come, and the rest had not been asked for yet.
  A reader stayed for 5 s after it first lacked a body, though that time could be all outage. It now stays for 5 s after the last verdict, and the rule on late bodies is as it was.
  A lead for the client remains: it asks for a missing body only after a probe's answer or 3 s without one, and each new connection starts that wait again. That was later fixed: `reconnecting_puts_off_no_body`.
- **A throttle once seemed to hold nothing back.** No edit of the second in which it was due waited a second, though 0.1 Mbit/s cannot carry that traffic. Two tests were making their thousands of network queues during the same 110 s,
  and the kernel has one lock for that. We infer that the throttle began late; the run's report was not kept. Those two tests now take turns, and a failure prints the fault's times. The limit and the workload are as they were.
