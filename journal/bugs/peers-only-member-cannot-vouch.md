# A member who reached the host only through peers could not confirm their device

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** After a restore, they could neither read nor post in a private group until the operator waived the check.
- **Cause.** A peer shared nothing with a device that the host did not trust, and only the host took a `vouch`.
- **Fix.** A peer tells such a member the epoch, and takes their `vouch` to the host. The epoch has only that peer's word, so a new word names only the device that has the root key.
- **Tests.** `a_peer_brings_the_new_epoch_with_its_verdicts_and_news_and_takes_texts_again`, which no longer has the operator's waiver. Its check of a device that is not trusted is now `a_peer_brings_nothing_private_to_a_device_that_has_no_word_of_its_root_keys`.
- **Cost.** A stolen device learns the epoch, and that the peer is still in the group.
- **Left.** `group confirm` needs the host, so a device with no root key still waits. No peer carries a report to a seal.
