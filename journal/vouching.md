# Who reads a private group after a loss

Two leaks were open after a disaster. A member whose ban was lost saw who posted when until the ban was back. And a stolen device whose revocation was lost read everything, for as long as its member stayed away.
[The first](bugs/lost-ban-still-reads.md) ends with the seal. The second cannot, since a seal that waited for every member [would never end](bugs/absent-members-revocation.md). This page is about the second. The options were compared by reading, and only the last was built.

## The rule

A device reads a private group only if it is trusted as of the last epoch in which the group's shard may have lost entries. The root key cannot be revoked, so its word is the one thing that a lost entry cannot have undone.

| Where the root key's word goes | For | Against |
|---|---|---|
| In the pass | No entries. It covers groups that are joined or founded later. | The word must reach each device, so pairing, own-device sync, the peers' greeting and the browser's sign-up all change. A waiver needs a place in the catalog. |
| The root key's `report`, for the member as a whole | Hardly any code | A fresh server that is given the phrase would let in a stolen device that it has never heard of. And a report ahead of its turn lets a seal skip that member's claims. |
| An edit that the root key signs, for named devices | Hosts, relays and peers all read it from the log. | `account recover` has the key only before it knows the member's groups, so the phrase would be needed for each group. |
| **An edit that holds the root key's signature over an epoch and some devices** | The same, and a server keeps that signature for whichever group asks, as it does a revocation. | One entry for each member and private group after each loss |

A relay learns each member's trusted devices with its list of members, and from the entries after that. It shares `check_member` with the nodes, and only ever says yes, so a word that it has missed costs a call to a node.

## What was guessed wrong

- The half-built fix of the first leak answered `getMembers` about a doubted device with no row. A personal server takes that to mean "revoked", and notes it for good. It is now a refusal.
- We first let `--waive DID` also trust that member's devices. But an operator waives a moderator exactly when a device of theirs is missing, so the two are separate.
- Every group of a host that had a disaster under an earlier release would have shut at the upgrade. Trust now stays with the newest seal that earlier rules began.
- We had not seen that a server which reaches the host only through peers cannot vouch. Two tests showed it.

## Costs

- A refused personal server erases its view, and fetches it again when it is let in. It asks again after 2 s at first and after 60 s at most, or when its member looks.
- After a loss, a check of access reads up to three more rows. A host that has lost nothing reads none.

## What is left

| Gap | What would end it |
|---|---|
| A browser-only member must type their phrase again. The page that signs in by phrase signs the same word. | Nothing, since no browser keeps the root key. |
| A server that reaches the host only through peers waits too. | Peers would have to carry a `vouch` from a device that they must tell nothing else, the epoch excepted. |
| The stolen device reads a group that its member joins or founds after the loss. | Trust only the key that signed the join. A member with two devices and no stored root key would then need their phrase after a disaster of years ago. |
| It writes, and fetches its member's own texts. A moderator's could thus invite a thief, once the seal has gone. | Refuse those too. That would hold back the texts and retractions of everyone who has no root key at hand. |
| A server that has the root key vouches for a device that a third one has revoked. | Nothing. While the third is away, the past without that revocation leaves the same bytes, and waiting would shut out everyone who has a device switched off. |

### Why the stolen device's gaps were left

Both ways to narrow them were worked out again, by reading, and neither was built. Nobody has reviewed this argument.

**A group that is joined or founded later.** A device that knows of the revocation tells it to each group that it reaches, and a revocation in any group binds on the whole host. So the gap is open only if whoever joins has not heard of it.
If that is the thief, the signing key is the thief's own, and trusting only that key changes nothing. If it is a third device with the root key, that vouches for the stolen one, as in the last row.
What remains is a third device without the root key. To close that, every private group that is founded after any disaster would need vouching for good.

**Writing.** A stolen device and an honest one with no root key at hand send the same bytes, and the seal's end says nothing of an ordinary member. So the host must take both devices' edits or neither's.
It cannot refuse retractions or returning edits, by the first and fourth promises. To hold back the rest would silence every browser-only member of every public group until they find their phrase.
In a private group that member waits already, so holding back their new edits there would cost little. That is the fix to try. It needs the rules to know whether the shard lost entries, which only the catalog does today, or a check at the gate.
