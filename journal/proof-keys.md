# A key for proofs that no disk holds

## The problem

A lost edit returns by an attestation, which admits it whatever its author's rights. The [signing key](host-keys.md) signed those, and lay on every node's disk. So a replacement had to void
them all: a banned thief's forgery had the same bytes as a true proof. A saved post was then rejected if its author had been banned meanwhile. `remove` made the operator choose between that loss and
a stolen key that stayed valid. We had listed it as something that no system can fix. A review pointed out that the bytes are the same only because we had chosen to share one key.

## The options

None of the losers was built. Their costs are from the formats.

| Option | A disk stolen after a restore | One stolen in the lost epoch | Two of three, in a recovery | Cost of an attestation |
|---|---|---|---|---|
| A key for each epoch, retired and not distrusted | Fixed | Lost | Lost | None |
| A key for each node, and two nodes sign each proof | Fixed | Fixed | Lost | A second signature, on another node |
| A key in memory that the nodes' own keys certify | Fixed | Fixed | Fixed, if all three certify | A second signature and about 500 bytes, since released clients check the first against the host's warrant |
| One key in memory, which any two of the shares give | Fixed | Fixed | Lost | None |
| One key in memory, which takes every share | Fixed | Fixed | Fixed | None, but there is no key after a power cut until every node is back |
| **A key for each set of two or more shares (chosen)** | Fixed | Fixed | Fixed | None |

The host's key is off the nodes, so it cannot warrant a key that is made at a start. But it can warrant in advance every key that the nodes might make. Five shares give 26. A node signs with the key of all
the shares that it has heard, so a proof is as hard to forge as the cluster could make it then. The warrant has the serial of the signing key, and no client sees a difference.
A client now meets two warrants in turn, so it remembers two as checked.

The first option came along for nothing: `remove` spares every key from before a restore. That covers a restored host with one node, and the proofs of released versions.

## Where the list of spared keys lives

| | Why not, or why |
|---|---|
| Orders that name the keys to distrust | They merge well, but a lost order would leave a stolen key valid for good. |
| Orders that name the keys to spare | 26 for each replacement, and another kind to cancel them. A node could hear of the replacement first, and reject an edit for good. |
| **In the new key's own file** | It arrives with the replacement or not at all, and whatever is lost is distrusted. A node that has the order and lacks the key answers `busy`. |

## What was harder than expected

- **The first moments of a node.** With one share it would sign with the signing key, and a member would keep that weaker proof. Keys are offered only after the catalog has been confirmed, which may never happen while a shard
  goes on. So a node gives its *own* share to any linked peer at once, and signs no proof while a holder that it can hear has yet to answer.
- **A recovery needs a majority of nodes running,** so the two lost ones come back under their old numbers, and look present. We had meant to infer every lost disk from who is away. The operator now names them with `--disks`.
- **The key's file grew** from 350 bytes to 6 KB, and any new link had a node offer it to every peer again. A node now asks a peer for a digest first, and only on that peer's new link.

## What is left

- A proof is void if a thief may have all that made it: a lone node's disk, every holder's disk, or a running node's memory. In a cluster of over five nodes, only five are holders.
- A thief who starts a stolen disk as a node, reaches the peers' port and links before the removal, is given the shares. `remove` cannot know that, so it takes `replace-key --exposed all`.
  Before, `remove` alone shut such a thief out. [It does so again now](replaced-keys.md).
- Only two signatures on each proof would outlast the theft of one node's memory.
- Backups do not carry the list. A restore with neither the authority's newest `signing.key` nor the operator's folder of orders spares nothing from before a replacement that its backup knows of.
  That backup has the edits of those days, unless an earlier disaster took them and they are still away.
- If an order to replace a key reaches a restored cluster only after a `remove` there, that key stays spared until the next `replace-key`.

The tests are in `e2e/proofs.rs`. Each has a true proof and one that is signed by the key on a disk.

## What a review found

- **The linked thief's key never expires.** A test removes his node, takes a backup, restores that, and bans an author. A proof by the key from before the removal still admits her post.
  It was an expected failure until [the next step](replaced-keys.md), and the README had not listed it. Against that, a thief who stayed linked and pretended to erase his secrets kept the signing key before this design too.
- **A restore could drop the keys that its backup makes needless,** which would leave him only older backups and recoveries. That was not built. A backup's serial does not show that it has those keys' edits, since a shard may have been given up, or an
  earlier disaster may have taken them.
- **The upgrade's `replace-key --exposed nothing` had no test on a released folder.** It now has one for each release, with one node, and a proof by the old key returns a banned author's post.
- **By reading only:** no verdict waits for a share while a second holder answers, and a key of an earlier release has no holders to wait for. A node with under two shares that hears a holder, but cannot ask it, answers `busy` for as long as that lasts.
  An upgraded host has no proof keys until its operator replaces the key, and nothing reminds them.
