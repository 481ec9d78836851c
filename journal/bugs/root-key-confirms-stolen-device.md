# A server with the root key confirmed a stolen device

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** A phone was revoked from a third device while the laptop was off, and the host lost that. The laptop came back and vouched for the phone, which then read a private group.
- **Cause.** It vouched for every device that it did not know to be revoked.
- **Fix.** It does so unasked only if it [ran through the loss, and has synced with each third paired device](../whom-the-root-key-confirms.md).
- **Tests.** `a_server_that_was_off_at_the_loss_confirms_no_other_device_unasked`, `a_server_confirms_a_device_only_once_it_has_met_each_paired_one_that_could_have_revoked_it`, `nor_does_one_that_is_started_during_the_outage_and_greeted_by_the_last_node`, and a unit test of sleep.
- **Cost.** If that server was off, each other device needs `device grant` there, or the phrase. So the seeded test of pairs and the outside checker now give a device its phrase in that case too.
- **Left.** A server that was running but cut off. That page argues that it cannot be told apart.
