# A dial told its last failure, which hid the real one

- **Found by** a model that read the code.
- **How it showed.** On a machine with only IPv4, an expired certificate at a name that also has an IPv6 address was told as "Network is unreachable".
- **Fix.** The failure of the attempt that got furthest is kept.
- **Test.** `a_dial_tells_the_failure_of_the_attempt_that_got_furthest`.
