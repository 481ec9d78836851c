# A certificate on a hung disk stopped a relay of one core

- **Found by:** a model that tested relays.
- **How it showed:** After the SIGHUP of a renewal, the relay answered nobody for as long as the disk hung.
- **Cause:** The files were read on a thread that serves clients. Nodes use the same code.
- **Fix:** They are read on a thread that may block.
- **Test:** `a_certificate_that_hangs_holds_up_no_thread_that_serves`.
- **Cost:** None.
