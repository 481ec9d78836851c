# Replacing the host's key

## The problem

Every group's founding edit names the host's key, and that key lay on every node. It signed frames, checkpoints and receipts, granted
relays, and was the seed of the admin token and the challenges. One stolen disk therefore gave away all of that for good: its thief could
make a cut-off member believe any entry or verdict, read every private group, and halt any group with a forged `#seen`.

## The options

| | A log entry in each group names the next key | The named key stays off the nodes and warrants a signing key (chosen) |
|---|---|---|
| A thief of the old key | Can sign such an entry too. A reader cannot tell which successor is the true one. | Can sign no warrant. |
| Cost of a replacement | One entry in each of 3,000 or 30,000 groups, resumable, through suspended and halted ones | One message to each node |
| A reader who starts at the head | Needs the chain of keys from entry 1 | Checks one warrant |
| A founding that was signed offline | Names a key that has gone | Unchanged |
| A restored backup | Rolls the key back | Issues a later key |
| Cost of a frame | None | 124 bytes. The second signature check is made once for each thread, and remembered. |
| The named key itself is lost | Not needed again | Cannot be replaced, like a member's root key |

The plan had been the log entry. The first row decided against it: a replacement matters most when the key was stolen. Neither was timed;
the table is from the formats.

The warrant could have travelled in the greeting alone, for no bytes in a frame. But a relay passes on frames from several nodes, a peer
passes on frames from last week, and an export is read with no connection at all. With the warrant inside each signed object, none of
those paths changed.

## What was harder than expected

- **Frames outlive the key.** Nodes and relays keep sealed frames for up to 30 seconds, so a reader can meet the new key and then the old
  one from an honest server. Emptying every buffer at the right moment would need a signal through chains of relays. A minute's grace
  in the reader needs none, and gives a thief little. Peers get no grace: they are the easy way in.
- **Ignoring is not refusing.** A peer's frame under a replaced key is skipped, since an honest peer may hold one. The first version skipped
  it before checking the signature, so a plain forgery no longer ended the session. The test of lying peers caught that.
- **The key must not enter the catalog,** or it would lie in write-ahead logs and snapshots. Nodes offer it to each other over their own links,
  and only after a majority has confirmed their list of nodes. Without that, a node that was away during a theft could fetch the new key
  and hand it to the thief, whom it still took for a peer.
- **Serials are times,** as epochs are, so that a restore from an old backup issues a key above those that the backup never heard of.

## Relays

A relay's grant now comes from the key that is off the nodes, so a stolen node cannot make relays, and a new signing key leaves them alone.
Nodes read from each other on the strength of their mutual TLS alone. Revoked keys are in the catalog and in every greeting, which relays
already poll each second for the epoch. A revoked relay is told `Unavailable` and not `Forbidden`: its readers would take that for a ban,
and erase their views.

## A replaced key that went on attesting

Attestations came later, and a replaced key's were believed until the next epoch began, so that members had time to renew theirs. But an attestation
admits an edit without its author's rights, and nothing refused one of epoch 0. With no disaster at all, the thief of a replaced key could own any group.

A key now stops counting when a node takes its successor, and the key is itself the order, so a command that is killed halfway leaves no gap. The price
is that a replacement after a loss voids the proofs of members who have yet to return. [Proof keys](proof-keys.md) have since ended that.

A node that was away could still believe the old key for a moment. Confirming the catalog for each attested run would put a wait into the gate, which
has none. Confirming only on demand would answer the first returning edits `busy`. So a node confirms it each second once there has been a loss, and believes
no attestation four seconds after the last time. Neither of the others was built.

We wanted to refuse every epoch that never was. A host that is restored twice from one backup cannot know of the epoch between, so only 0 and the
present or later ones can be refused.

## Two restores in one second

A restore noted "the old epoch plus one", and the founding then took the time in seconds, so the note said nothing of the epoch that was used. The restore
now chooses the epoch and notes it under a lock. A recovery had gone by the asked node alone, whose disk may be empty; it now asks every node and the notes.
The clock remains as a floor, for when every note is lost.
