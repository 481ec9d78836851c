# Safe defaults

Before 0.1.0 we reread each warning in the manual and in `--help`, and asked what happens to someone who never reads it. Then we used the
servers as people with no right to them. Each fix below has a test. Those marked * were first reproduced by hand on the old binary; most
others were found by reading.

## What gave way

| Fault | Fix |
|---|---|
| * A stolen, revoked device read any private group that its member joined later from a server without the root key. That is every paired or recovered server. | [Below](#a-revocation-that-travels) |
| * A `--no-cache` post that came in a live frame was written to fellow members' disks, from where peers could have it. | [Below](#a-record-that-says-do-not-keep-me) |
| * The first admin token followed from the host's key. After a theft and a change of token, a reissued node or a restored cluster took the old one again. | Tokens are random, and the authority's folder has none. |
| * `cluster backup authority/host.key` replaced the one file that no restore can do without. | It replaces only a backup of the same cluster. |
| * An export that was cut at the end of a line was imported as a success. The manual's next step is to revoke the old device. | It has a last line. What is there is added, and the command fails. |
| An import believed verdicts from before a restore, so a lost post or retraction was shown as saved and never sent again. | An export names its epoch. |
| A new epoch lost the revocations and retractions that had been rejected for want of membership, and held all the same. | They are sent again too. |
| A revision from another device dropped `--no-cache`, and the attachments too if the post could not be read then. | It keeps both, or is refused. |
| A data folder made with `mkdir`, or a key or `home.db` that was copied, was open to every user. So was each new token in such an `api.json`. | Each start closes them. |
| The status page and `/status` gave private groups' ids to those who may only look, and an id is all that it takes to join an open group. | They give 12 characters, which `suspend` takes. |
| `--server` was remembered and `--ca` was not, so the next start trusted the system's certificates. | It is remembered. |
| The error for damaged relay credentials quoted them. | It does not. |
| An export was built whole in memory, attachments included. | It comes in pages of about 2 MiB. |
| A shard that moved left its attachments behind. | They follow as bodies do. |
| A group that was forgotten was followed again by any tab that had it open. The new test of that button found this, under load. | Such a tab leaves the group. |
| When pins changed places, their buttons stayed and changed meaning, so Unpin could hit another post. | Such rows have ids. |
| `server --check` passed a certificate that the node could not then read. | It reads it. |

## A revocation that travels

A group knows only its own log, and only the root key could sign `revokeKey`, for one group at a time. The options were weighed by argument.

| Option | Why not |
|---|---|
| Tell the member to revoke again after each join | It was the old answer, and a note is no fix. |
| Ask for the recovery phrase at each join | It belongs in a drawer, and the web app cannot take it. |
| One list of revoked keys for the whole host | It would put something global on the write path, and an audit could not check it from a group's log. |
| The root key signs "this key is revoked" once, for no group, as it signs a grant | Chosen. Any device can put that in an edit, and can do nothing else with it. |

Rules, entries and state are unchanged, and other edits cost no more. A server that has only seen the entry lacks the signature, so it refuses to
join until it is given the phrase once. One that has never heard of the revocation can do nothing. A thief can also still join, as the member,
an open group that the member has never been in.

## A record that says "do not keep me"

`uncached` travelled beside a body, but a frame has no place for it. Leaving such bodies out of frames would have made each reader ask for each:
on the worst day, 1% of the hot group's bodies times 5,000 readers. A flag in the frame would have changed the hottest format and every client.
In the record it is under the CID, so no carrier can strip it, and another device sees it when it revises. Its key sorts last, so a reader
looks at a body's end and decodes nothing.

## What held

On a cluster with TLS, a relay and a personal server with two members, nothing else gave way to:

- every read method, `audit` and `export` of a private group with no pass, at a node and at the relay;
- every admin action with no token, the view token and a former cluster's token, and views under a foreign `Host`;
- the local API with no token, a used sign-in link, and a foreign `Origin` or `Host`;
- one member's session aimed at the other's edits, group, attachment and export;
- another user of the machine, reading keys, data and a backup.

Former members and revoked devices, on nodes, relays and peers, are in `access.rs`, `false_peers.rs`, `private.rs` and `keys.rs`.

Settings, tokens, keys, certificates, the recovery phrase and exports were written again in 155 ways, as editors and people save them. None was
misread, and each refusal named a cause, though of relay credentials only that they are damaged. Before that run, reading had shown that a byte order mark spoilt most of them, and commas or numbers a phrase.

`cargo deny check` passes in full against the RustSec database of 21 August 2026. `deny.toml` says why its two advisories do not apply.

## The switches that are off

No gain in speed hides behind a switch. Each of these gives up some safety, and the code says so beside it.

| Switch | What it gains | Why it is off |
|---|---|---|
| `anyone_may_found` | No list of founders | A stranger could fill the disks with groups. |
| `behind_proxy`, `--plain-upstream` | No TLS at the node | Private groups would cross the network in the clear. |
| `--older-host` | A host can go back to an earlier release. | Anyone with a certificate could pose as one. |
| `--peer-listen`, `--peer-network` | Sync without the host | One opens a port, and the other lets others' addresses lead into a private network. |
| `sign-up open` | Members with only a browser | The operator holds their records and keys. |

## What we left

| What | Why |
|---|---|
| A ban that hides leaves the bodies in nodes' caches. | They are never served, the cache is bounded, and lifting the ban needs them. Finding them would take a walk of the whole log. `purge` and retraction erase. |
| Carriers take a post without its files. | The owner keeps them, and one post could take a third of a peer's quota. |
| A program that takes a stopped personal server's port can read a session's token. | Plain HTTP on loopback cannot tell a browser who answers. Ending sessions at each restart would not help against a script that stays in the tab. |
| A revoked relay can use the passes that it was shown, on connections that it opens within their ten minutes. | A pass is good at every node so that a reader can fail over. Binding it to a connection is another protocol. [A revocation now ends all passes](revoked-readers.md). |
| A restore forgets the suspensions, purges and relay revocations since the backup. | Nobody but the operator has them. It is a step in the manual. |
| `/status` and `/metrics` need no token on loopback. | They hold no member's data, and now no whole id. |
| `records`, `outbox` and the resending in a new epoch hold all their rows in memory. | They hold no attachments, but grow with a member's history. |
| Other forms of CID and URI are refused. | No Hearth post can have one, and the message gives the form that is expected. |
