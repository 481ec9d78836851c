# Whom the root key confirms

After a loss, a device is trusted only on [its root key's word](vouching.md). That left a wait and a leak, which pull in opposite directions.

- [A device that was set up from the phrase](bugs/root-key-skips-recovered-device.md) was never confirmed, though the manual promised that a server with the root key confirms all by itself.
- [That server confirmed a stolen device](bugs/root-key-confirms-stolen-device.md) if it had slept through the revocation.

Nothing here was measured. The options were compared by reading, and the last was built.

| The server with the root key confirms | The wait | The leak |
|---|---|---|
| Those in its own list, as before | Stays | Stays |
| Also those that a log names | Ends | Grows, since a stolen device that was made from the phrase is now let in too |
| Nobody unasked | Every member with two devices has a step after every disaster | Ends |
| All, once it has synced with each paired device | Ends | Stays in the likeliest case: a phone is stolen on a journey, and revoked from a borrowed machine while the laptop is off |
| **All, if it ran through the loss, and has synced with each third paired device** | Ends, unless that server was off | Stays only if it was running and cut off, and the revoker is neither paired nor back, and no witness is back |

We first took the fourth for the whole fix. But a revocation needs only the phrase, so the revoker is often a device that the server has never heard of.

**Why the rest cannot be closed.** In one past the host fails at noon, and the laptop dials in vain until the restore. In the other the laptop's line fails at noon, a borrowed machine revokes the phone at one, and the host fails at two.
The laptop, the phone and the restored host hold the same bytes in both. So the phone is confirmed unasked in both or in neither, and the third row is the only alternative.

**How a server knows that it ran.** It must have had the host's fresh list of revoked devices in the old epoch, and a clock that counts sleep must show no gap of 25 s since (`link/vigil.rs`). It asks for that list after each start or sleep. Otherwise it notes for good that it slept through a loss, since a later loss that it does see tells it nothing of the first.

At first any greeting in the old epoch was enough. A model that reviewed it started the laptop during the outage, and the last node greeted it, so the stolen phone was let in. It also found that a sleep which the connection outlasted counted for as long as that connection lived. The list mends both, for two calls at each start.
Last, it found a laptop that was connected but followed none of its member's groups, and so saw no revocation. Such a member's other devices are not confirmed unasked either.

## The other gaps

| Gap | What was done |
|---|---|
| In a public group nobody could prove a revocation. | [Witnesses bring it back](bugs/lost-revocation-has-no-witness.md). To list it as a closing would have had every member fetch it, and one passer-by's lost revocation would have held the seal. A witness puts it in force, and holds up nothing. |
| The stolen device fetched its member's own texts. | [The reply leaves them out](bugs/stolen-device-fetches-own-texts.md). The second call that we had thought necessary was not: an uploader already asks `keepTexts` when a reply shows no text. |
| It was trusted where another device founded or joined later. | [Trusting only the signing device was built, and undone](bugs/stolen-device-trusted-in-later-groups.md). |
| A restored server synced with it, if the member had only public groups. | [Every group now says which devices it trusts](bugs/restored-server-syncs-in-public-groups.md). |
| A restored server with the root key vouches for itself, though its own key may be revoked. | Nothing, since it lets no thief in. A root key reaches a folder only when its member is made there, together with that device's key. Whoever has copied that device's key has the root key too, and needs no vouching. |

## A browser's report

A seal waits for the report of each moderator's root key, and [a browser has that key only during a sign-in](bugs/browser-moderator-keeps-seal.md).

| Option | Why it lost or won |
|---|---|
| The page signs a `report` for each sealed group. | It would sign edits that the server has made up, with the key that cannot be revoked. A seal that comes to wait later would need the phrase again. |
| A trusted device's own report counts for the root key. | A device keeps its report back while the seal doubts its bans, and the seal doubts them until the root key has reported. A restored account could not read the group in which it is to repeat its bans. |
| Every `vouch` is a report too. | An entry takes one step, and released clients apply it. It would also move the report of a server with the root key ahead of that server's lost closings. |
| **A `vouch` that trusts nobody new is the report.** | It needs no new field or signature. The server sends the word that it has kept, at the point where it would have used the root key. |
