# `flush` ignored a paired device that only dials

- **Found by:** a model testing the clients and connectors.
- **How it showed:** A laptop with the default settings was off, and held a post. `flush` on the desktop exited with 0,
  after which the manual allows revoking the laptop.
- **Cause:** A server remembered only the devices that it could dial.
- **Fix:** It notes on disk each device of the member's that dials it. `flush` tells those to come, over the line that
  they keep open, and waits for a sync that began after it did. Counting every known device was rejected, since one that
  was added by a grant never syncs, and a move by export could then never end.
- **Test:** `so_it_is_while_one_that_only_dials_is_off`, which failed before.
- **Cost:** `flush` takes a second or two longer with such a device, and all of `--wait` while that is off. One that was
  paired before the upgrade counts from its next sync.
