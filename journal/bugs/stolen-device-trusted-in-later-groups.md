# A stolen device was trusted in groups that its member founded or joined after the loss

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** An honest phone founded a private group after a restore, and the stolen device read it.
- **Cause.** A founding or a first join trusted all of its member's devices.
- **Fix.** From version 8 of the rules it trusts only the device that signed it. A server with the root key gives a group its word as soon as its member is in it.
  A first draft had every server do so. A device that was recovered only to read then wrote to a public group, and so began its seal.
  It went on trusting those who had joined a group that then proved to be older, which `a_stolen_device_reads_nothing_at_a_relay_that_took_its_group_for_a_new_one` caught.
  It also left public groups out, and a reviewer found that the member's phone was then refused for good once such a group went private. A server that is trusted itself now tells those too.
- **Tests.** `a_stolen_device_is_not_trusted_where_another_founds_or_joins_after_the_loss`, and two of the rules. One was an expected failure, and the other had pinned the old behaviour.
- **Cost.** On a host that has had a loss, a member with several devices makes one more entry in each private group that they join, and each join costs a few more calls.
- **Left.** A group that the thief founds or joins trusts the thief.
