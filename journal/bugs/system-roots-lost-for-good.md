# One failed reading of the system's certificates lasted until a restart

- **Found by:** a model reading the code. It was not seen on real processes.
- **How it showed:** A personal server or a relay that lacked descriptors at its first TLS connection would refuse every host from then on.
- **Cause:** The certificates were read once, and errors were dropped. Notifications had a copy of that code.
- **Fix:** A reading that has an error, or finds nothing, is made again after five seconds.
- **Test:** `they_are_read_again_until_that_succeeds`.
