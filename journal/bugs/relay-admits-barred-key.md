# A relay let in a key that a rejected revocation had barred

- **Found by** a model that tested relays on real processes. Someone revoked a phone in a private group before joining it. Every node refused that phone, and a relay fed it.
- **Cause.** A relay took a member to have barred no key unless an entry or the host's list showed one. A rejected revocation makes neither.
  The same held for a private channel, whose group's bars count too. By reading, its relay also missed a lost ban that the group's seal still listed after it had ended with all devices waived.
- **Fix.** A relay now judges only those whose row a node has marked `unbarred`, so a row that says nothing lets nobody in. It fetches the rows of those who join later.
  A node marks nobody in a private channel whose shard has had a loss.
- **Test.** `a_key_that_a_rejected_revocation_bars_enters_no_relay`, for a group and its private channel.
- **Cost.** A node reads one more row for each member that a relay fetches. Newcomers cost a relay one call for all who wait at once. After a loss, nodes judge the readers of private channels even if the operator has waived all devices.
