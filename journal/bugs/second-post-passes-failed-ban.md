# A second post passed a failed ban, after a carrier had heard the first one's rejection

- **Found by:** a model testing [the guard on other devices' texts](post-passes-other-devices-failed-ban.md).
- **How it showed:** A carrier delivered a phone's post, which was rejected for a ban that had failed on a laptop. The phone had not heard, and queued another behind it. That was saved, and the person who was to be banned read it.
- **Cause:** The host took a device to know from the moment of the verdict, and looked only at a text's date.
- **Fix:** Under version 6 of the rules, a text is also guarded if its chain leads back to an edit from before that verdict, through edits of any kind. Both checkers' models allow that rejection.
- **Test:** `so_is_one_that_is_queued_behind_such_a_text_whose_verdict_only_a_carrier_has_heard`, which failed before.
- **Cost:** A device that keeps writing behind its own pending posts has them rejected until it has none pending. Chained edits of an author with a failure cost the host a look-up, as their texts did.
- **What is left:** A post that is written once its device is connecting begins a new chain, so that it need not wait for the backlog. It can be saved in the moment before the device hears the first one's verdict:
  `so_is_one_that_begins_a_new_chain_before_its_device_has_heard` is expected to fail. To the host it looks like one that was written just after. Ending that would put every live post behind the backlog, or take a new acknowledgment in the protocol.
