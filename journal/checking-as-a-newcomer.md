# Checking the manual as a newcomer

A model that had read only the README and the manual installed the package, ran a community, lost its data in several ways, and then followed the other pages. It read the source only afterwards.

The package was made by `packaging/build-deb.sh` from a debug build. It ran in a new Debian 12 under its own systemd, in a container with no network. Certificates came from a local `pebble`, and members used Chromium, driven by Playwright.

## To a second member's first post

It took **three commands**, or four with the owner's phrase. The goal was five. Naming `pebble` in `host.env` was one more edit, which a real domain does not need.

```sh
sudo apt install ./hearth_*.deb
sudo systemctl enable --now hearth-host@chat.example.org
sudo journalctl -u hearth-host@chat.example.org -f -o cat
sudo -u hearth-host hearth --home /var/lib/hearth-host/home key phrase
```

That leaves out building the package, since none is published. The links were printed 2 seconds after the start. The newcomer gave a name, kept 24 words, typed two of them, and posted.

## Losses

Every account came back each time, and each member then posted from a browser.

| Lost | Backup | Accounts back | The operator's commands | Notes |
|---|---|---|---|---|
| `home` | Yes | 6 of 6 | Stop, `restore`, start | One had signed up after the backup, and came back by phrase. |
| `home` | None | 6 of 6 | Start, `account recover` | All posts and a file came back. A retracted post stayed retracted, and the first invite still worked. |
| The whole folder, after that | Yes | 7 of 7 | The page's, and four that it did not give: making the folder, `seals`, `unseal`, and `unseal --waive` | The group stayed sealed for the owner's lost device. |

In two more runs the groups were restored and `home` survived. Those found the first row below, and the need for `group confirm`.
A last run, with the fixes and the rewritten page, had a moderator in a browser. One `unseal --waive` ended the seal, and both members signed in again and posted.

## Stumbles

| Where | What happened | Cure |
|---|---|---|
| The web app, after a restore | Members were told that they were banned, and then that the group was out of reach. | [The page says what it waits for](bugs/restore-tells-members-they-are-banned.md). |
| The command that `hearth host` prints, run without `sudo` | "There is no personal server" | [It says that it may not read the folder](bugs/no-personal-server-said-too-soon.md). |
| `hearth home &`, pasted with the next line | The same words | The same fix: it waits for a first start too. |
| Hosting: backing up and restoring, with the package | All three backup commands failed, since `/backups` was not there and the service's user cannot make it. So did `cluster restore`, in `/var/lib`. | The page says how to make a folder. |
| Hosting: the seal | The page named only moderators with browsers, and linked to commands that lack `--config`. Plain `unseal` left joins and invites shut. | The page gives both commands. |
| Hosting: no backup | It was one row of a table. Nothing said to revoke the lost server's key, or that the owner's root key is no longer on the server. Each of those holds up the next seal. | It has a section. Revoking and `group confirm` were then tried, and ended the seal. |
| Hosting: the package | The group is named after the domain. | The page says where `--name` goes. |
| Joining | `--as NAME` and `sign-up remove NAME` refuse the name that a member chose, since the account is `ada-RBbRZx`. `device revoke` asks for the phrase again. | The page says so. |
| Clusters, backups | Two links to the units led to the section before them. | Corrected |

These were left as they are:

- `cluster restore` ends by saying to start `hearth server`, and that nobody may found groups. Neither applies under `hearth host`, which starts the node and names the founder itself.
- `hearth host` says `ready` while its group is sealed, and does not mention the seal.
- A moderator who has only a browser cannot end a seal by signing in with their phrase. The operator must waive them, so a small community meets this at every restore of its groups. It is the largest gap that is left.
- A community of one node logs a warning about `last-run` at every start, and `cluster status` calls its shards short of replicas.
- `cluster policy` with no option says that `--replicas` is required.

## What worked as written

- **Members:** trying it, attachments, roles, the join policy, channels, reports, timeouts, bans, search, audits, pairing, adding a peer, moving to one's own server, and nginx in front of a personal server.
- **Operators:** growing a community to three nodes; founding a cluster with TLS; the node's unit; adding, draining and removing a node; a relay and its revocation; directives; both kinds of replacing a key; `upgrade` to the same release; both kinds of backup; `reissue` and `recover` after two disks of three were lost; `restore` from a followed backup; and the names in the tables of nodes' and relays' metrics.

## Not tried

Installing with cargo, the units of a relay, a backup and a personal server, passkeys, notifications, Caddy, pools of relays, reboots, damaged disks, `give-up`, a trial restore, and upgrading from an older release.
