# Who reads and writes after a loss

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

## Writing

Until version 7 was finished, the record only judged readers, so a stolen device could still post in a private group, and a moderator's could [invite the thief](bugs/stolen-device-writes-after-a-loss.md).
Now the rules hold back a new edit of a device that is not trusted, if that edit would be saved. It gets a retry and never a verdict, so nothing is dropped, and an audit need not know of it.

| Where to hold it | For | Against |
|---|---|---|
| At the gate | No change to a command | A gate's node need not have the group. It would read a replica that may lag, and could not tell an edit that has a verdict, or one that would be rejected. |
| In the rules, in every new epoch | No new input | A shard that a recovery spared has lost nothing, and its members would be silenced while they can still read. |
| **In the rules, with the catalog's `whole_since` in each command** | Readers and writers go by one test. | Four bytes in each command |

A first draft held only private groups. But a stolen moderator's device could then give the thief a role in a public group, and with it a private channel. The seal asks for a moderator's root key anyway, so powers are held everywhere.
Working it out also showed that a stolen device could leave an open group and join again, which trusted all of its member's devices. Only a first join does that now.

## What is left

[A later page](whom-the-root-key-confirms.md) has closed most of the gaps that this section lists.

Take two pasts. In one, a member's laptop revoked their stolen phone, the host lost that, and the laptop is away. In the other nothing was stolen, and the laptop is away too.
The host, the phone and every server that can be asked hold the same bytes in both. So each request of the phone's gets one answer in both, until the root key speaks. No rule can avoid that choice, and this is how each was made.

| The phone asks to | Answer | What the other answer would break |
|---|---|---|
| Retract, abandon or revoke | Yes | The fourth promise: an owner can always retract. |
| Bring back an edit with its proof | Yes | The first promise: what was saved is never lost. |
| Ban, remove, hide, leave or tighten a setting | Yes, once the seal no longer doubts it | It may be a lost closing with no proof. While that waits, someone reads who was shut out. A false one shows nobody anything, and the audit log lists it. |
| Post, revise, react or set a name in public | Yes | Every member of every public group would be silent until they found their phrase, and for good if they have lost it. A false post shows nobody anything, and its member can retract it. |
| Read anything private, add to it, or use any other power | No | |

To refute a row, give a rule that answers the two pasts differently, or show that the other answer breaks nothing.

These gaps are of another kind. Each needs a third server of the member's that is online and has not heard of the revocation, since one that has heard brings it back first.

| Gap | Why it stays |
|---|---|
| A server that has the root key vouches for the stolen device. | No system can tell. The past without that revocation leaves the same bytes, and waiting would shut out everyone who has a device switched off. |
| The stolen device fetches its member's own texts. | A shard that lost entries has no texts but those that it has been given since. The device that gives them takes the stolen one for its own, and if they are paired hands it the same texts directly. Refusing the call would also stop an honest device with no root key from restoring its texts, since one call does both. Two calls would narrow this, and are not built. |
| The stolen device is trusted in a group that its member first joins or founds after the loss. | If the thief joins, no rule helps, since the thief's key signed the join. If a third device with the root key joins, that vouches, as in the first row. For a third device without it, every private group that is ever founded on that host would need vouching for good. That is possible, and is not built. |

And these are costs of the rule:

| Cost | What would end it |
|---|---|
| A browser-only member must type their phrase again. The page that signs in by phrase signs the same word. | Nothing, since no browser keeps the root key. |
| A server that reaches the host only through peers waits too. | Peers would have to carry a `vouch` from a device that they must tell nothing else, the epoch excepted. |

A model that wrote none of this tried to refute these arguments, by reading. It found no way for a held device to read or grant anything, and two weak points:

- **The two pasts are alike only if nobody who is back saw the revocation.** In a public group the other members' servers did see its entry, but such a group lists no closings, so they cannot prove it. A rule that let them would stop the phone's public posts and its bans, and silence no honest device. So that case is not built, and is not impossible.
- **The fourth promise does not cover revoking.** The better reason for that row is that the edit may be the honest member's revocation of a thief.

A [later review](checking-0.3.0-changes.md#the-arguments-about-vouching) found two rows that the code does not keep.
