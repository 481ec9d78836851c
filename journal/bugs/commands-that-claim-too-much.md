# Commands that claim too much

Models that used the personal server as a bot's author or a member would found four answers that sounded complete and were not.

| Case | Cause | What we did |
|---|---|---|
| A bot asked `follow` for what came `after` a number, got the stream from its head, and kept a retracted post. | There was no such field, and unknown fields were ignored. | One place refuses any unknown field of any method. `after` now exists. |
| `device revoke` listed another host's address as reached. | It printed the addresses that it was given. A spare one is dialled only when the others fail. | It names the one that showed the host's key. A new address is asked for its key once. |
| A forgotten `join` stayed pending on the paired phone, so `flush` failed there for good. | Devices compare only verdicts, and forgetting is no verdict. | Each sync names the edits that were dropped. |
| A public group that was left was downloaded for ever. | Its seat must stay for revocations, and any seat kept the subscription. | A seat can be forgotten, which ends only the following and the listing. |

Two of those fixes had gaps. The check for unknown fields could not see into the items of `weigh` and `import`, because serde reads an untagged or internally tagged enum into a buffer first.
Those two enums now refuse such fields themselves. And `import` asked the host about each group in the file, which counted as reading it and so undid a `forget`. It now passes over a forgotten group.

## Options

**Resuming.** The cheap fix was to answer any `after` with `skipped`. That is true, but a bot would then read a whole group again after each restart. We fetch the missed entries instead.
The log's replies could bring the texts too, but a text must be checked against every withdrawal since, and the list of those begins only when someone listens. So missed entries
take the path of entries that came without their bodies, and each text comes from the view as it is now.

That left one trap, which we found by reading. The client library checks a late line against the withdrawals after *that line's number*, and allows no text from before the list began. A slow bot would have lost every replayed text
in silence. Each line therefore says up to which entry its text was `checked`.

A number alone is ambiguous once the host has been restored. We refuse it then, and do not guess that it is of the newest epoch.

**Another host's address.** Refusing to start would be the clearest, but a personal server must start offline. Asking every address at every start would triple the handshakes when thousands restart together,
so only an address that is new is asked.

**Forgetting.** A fifth mark on the stamps that devices compare was the obvious place, but peers can read only four bits, and released ones would then differ from upgraded ones at every sync. The list travels with the account instead, where unknown fields are passed over.
A device keeps the group if it has seen it, or has an edit for it that the other did not drop.
