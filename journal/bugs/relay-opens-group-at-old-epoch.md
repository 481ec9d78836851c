# A relay opened a group at the head of an earlier epoch

- **Found by** a model that tested relays on real processes. A recovery gave up a node that a relay still reached. After that relay was restarted, a stranger was fed a group that had since become private.
- **Cause.** A feed took its head and its `public` from one `getGroup`, which named no epoch, and its epoch from the first frame. So it began at the old log's head, and never noted the new log's entries up to that number.
- **Fix.** A feed is of the newest epoch that its server knew when it opened. A link whose greeting named an earlier one gives no answer and no frame, and writers leave it.
  The link stays open, since a host that was put back from images is in an earlier epoch too, and must be shown its loss. Refusing the greeting would have been shorter, and would have kept that from it.
- **Test.** `a_relay_takes_nothing_from_an_earlier_epoch_and_still_shows_the_host_its_loss`.
- **Cost.** A relay serves nothing of a host that has gone back an epoch, until the operator starts a new one.
