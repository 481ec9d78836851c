# Upgrades

## The problem

Two stories showed that upgrading in the obvious order did harm. A member who upgraded first sent an invite that a 0.1.0 host could not decode. The host refused
the whole run, so a post in the same run was given up for good too. An operator who upgraded one node, as the manual said, had a node that could link with no
other, and a folder that the old program refused. The released programs cannot be changed, so both cures had to lie in the new one. The options that lost were not built.

## Edits that a host is too old for

| Option | Why not |
|---|---|
| The greeting says which rules the host knows | Neither release says, and a relay's greeting is not that of the node which judges the edit. |
| Write the edit in the old form for an old host | An edit is signed offline, before the host is known, and most new kinds have no old form. |
| The refusal says which rules its sender knows | Chosen. One that names none is taken to know only version 1, so doubt ends in waiting. |

The price is that an edit of version 2 which the release 56c5a26 refuses for a real fault also waits, and is refused only after the host's upgrade.

An edit that was queued behind a waiting one names it in its `after`, and so waits too. We could have kept older kinds from ever following newer ones, but that
would loosen the order of edits on every host for the sake of old ones. Edits that are written after the host has answered do not follow a waiting edit.

We thought that this was all, since the story passed. Watching a personal server against a real 0.1.0 host showed that it was offline most of the time: it made two
calls which that host does not know, and the host ended the connection each time, about once a second. Those calls now fail in the client.

## Nodes

| Option | Why not |
|---|---|
| Let two releases work together | The rules, the links and the stored rows would each need a switch that the whole cluster throws at once. That is the way to an upgrade with no pause, and is a large change. |
| Mark the folder only at the first new write | A node writes during its start, and a shard with one replica commits without any peer. |
| Exit while an older node runs | A node that was restarted too early would stay down after the others had followed, unless a supervisor retried it. |
| Wait until a newer node is seen | A cluster that has shrunk to one node still lists the others in its settings, and would never start. |
| Wait while an older node is seen | Chosen. An operator who restarts the nodes in turn without looking gets a short outage, and then an upgraded cluster. |

The folder cannot be opened to learn who the other nodes are, so the node dials those in its settings in each version of the links, and listens for half a second
for those that joined later. Both ways need the cluster's certificates, so a stranger cannot hold up an upgrade. A node that is down or cut off is not seen.

## Revoking on other hosts

A personal server has one host, and nothing tells it which others its member uses: a second server can be made from the recovery phrase alone. So it cannot list the hosts that a
revocation has missed. It names the one that it reached, says that all others were missed, and gives the steps, which a test follows on two clusters.

## A whole host of each release, upgraded to 0.2.0

The stored files in the tests are of one node, and no old program runs beside them. [`whole.py`](experiments/upgrades/whole.py) covers the rest, with debug builds of the three releases. It is not in CI, since each release takes minutes to build.

Each release ran three nodes with compacted logs, a relay, a following backup where it had one, and three personal servers. A public and a private group had 1,009 entries each. Two paired devices had 81 queued edits.
The script then followed the changelog's steps.

| Check | c46a7bf | 56c5a26 | 981eb36 |
|---|---|---|---|
| With no author online, each node and the relay give the same numbers, roots, texts, reactions and file | Passed | Passed | Passed |
| The release's personal servers join, found, post, read and retract, also through the relay | Passed | Passed | Passed |
| Its TypeScript example runs | Passed | Passed | Passed |
| The upgraded personal servers show all old posts, and their queues are saved once and in order | Passed | Passed | Passed |
| The release's backup restores to the same roots, and no upgraded process had logged an error | Passed | Passed | Passed |

It found no fault in the product.

The script passed again at b6116334. From a fresh clone of that commit, the main job ran from `cargo install --git`, and from the program that the package had installed into a new Debian root. The systemd units were not started.
