# A node's join token did not count the machine's sleep

- **Found by:** a model reading the code.
- **How it showed:** It was not seen. A token would outlast its 15 minutes by as long as its node's machine had slept.
- **Cause:** Its end was an `Instant`, which stands still in sleep.
- **Fix:** It is on the clock that leases use, which counts sleep.
- **Test:** None, since a test cannot put the machine to sleep.
- **Cost:** None.
