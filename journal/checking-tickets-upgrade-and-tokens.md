# Checking tickets, the upgrade command, limited tokens and the operators' pages

Tried by hand, once each, by someone who wrote none of them. Every cluster had three nodes on one machine. A reboot was the deletion of the node's note in `/dev/shm`.

## Found

- **`cluster upgrade` took a setting `data` that named an empty folder.** With that slip on two nodes it said that all was well, restarted them empty, and writes stopped until the settings were put right. Nothing was lost.
  The check now wants a folder that a node has run on. The test of its refusals gained this case, and failed without the fix. It still takes an address that another program listens on, and the manual says so.
- **`cluster status` does not always say why shards have no leader.** It is [listed](../known-issues/README.md#nodes-and-links).
- **Once an old copy of a node has run, its real folder is not trusted either.** With the third node away, `go-on` then failed and named the other remedies. Starting the third node was enough. That errs on the safe side, and was left.

## What held

| Subject | Tried |
|---|---|
| Tickets | With one node dead, a second was stopped and rebooted twice in a row, and writes resumed each time. They did not resume on an image from before the ticket was used, whether copied or written in place, nor after a kill, nor once the holder had restarted. `go-on` ended the last two waits, and no saved post was lost. |
| Upgrade | It refused a program that was missing, cut short, not executable or another one, an unknown setting, missing credentials and an absent node. Two commands at once both succeeded. |
| Tokens | 243 requests that should be refused were, and none showed another group's name, id or text. They named other groups by id, prefix, name, invite code and private log, their posts as target, parent or `below`, and their edits, or repeated a JSON key. A revocation ended an open `follow`. |
| Pages | `backup`, `follow`, `restore --real`, `replace-key --exposed one-disk --with-token`, `reissue` and `recover` worked in a row, as written. Every post came back, also in a private channel, and `audit` passed. |

## Not tried

A real reboot, a ticket's expiry, five nodes, cut links, an upgrade between two releases or under `hearth host`, tokens behind a proxy, TLS, `--trial`, and a seal that waits for someone.
