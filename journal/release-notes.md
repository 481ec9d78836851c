# The long notes of three releases

The [changelog](../CHANGELOG.md) once listed every fix and every cost, in 3,100 words, and a user could not find in them what they had to do.
It now has a few lines for each release, and [the manual](../docs/upgrading.md) has the steps. The lists are kept here as they stood. Their links lead to today's pages.

## What 0.3.0 added

- [`hearth host`](../docs/hosting.md) runs a whole community behind one HTTPS port, and gets its certificate.
- A personal server has `backup`, `restore`, `/health`, `/metrics` and `sign-up limit`. A phrase brings its account to any server that takes sign-ups for one of its groups.
- A channel can be [private](../docs/moderation.md#private-channels) to the holders of a role.
- A [report](../docs/moderation.md#reports) reaches a group's moderators on any server. A ban, removal or timeout can carry a reason. `hearth report`, `reports` and `why` are new.
- Bots' posts have a badge. The web app draws tables and spoilers, and links to channels and posts.
- `@everyone` and `@role` notify, if their author may announce. Each channel can be set to all posts, mentions or muted. `hearth unread`, `channel notify` and `members --find` are new.
- [Search](../docs/searching.md) covers a whole group, with stems, `from:` and `in:`. `hearth search`, `show` and `thread` are new. Indexes take up to 1 GiB of a personal server's disk (`--search-quota`).
- Relays answer most of what their clients ask, so a reconnect storm leaves the nodes more time for edits. A relay can no longer make a view seem fresh. Live edits and newcomers no longer wait behind a storm at a relay.
- Relays that are given `--url` form [pools](../docs/relays.md#pools), and the host steers each client to the relays that already follow its groups. A group that nobody watches costs the nodes less for each relay.
- Relays tell nodes only what is news, and say themselves that a live edit is only waiting. They move only writers away from a node that is late. The witnesses of a retraction share one answer (`getWitnessed`). A workload can kill every relay at once.
- Nodes save an edit with one round trip and one write of the log, where they needed two of each.
- On a busy node, a revision is saved almost as soon as a post. An overloaded leader is no longer sent the same edits again and again.
- A crowd sees posts sooner, and a few jittery readers no longer slow its backlog.
- `hearth-load fleet` has `--keep` and `--outside`, prints its progress, and goes on without a late or lost load machine. `bench/sizing.py` sizes a host. The tool adds less delay of its own, so compare figures only under one build of it.
- Live edits share neither a node's thread of admission nor a relay's link with backlog, and a storm drains sooner.
- Clients stay with their server, and send nothing again, merely because the whole host is late.
- A node that moves needs its new address only in its own settings. Slow name servers and long lines only delay links.
- For bots there are an [OpenAPI file](../docs/openapi.json), an example in Python, tokens that only read or are for one group, and plain fields in `follow`.
- From this release on, [`cluster upgrade`](../docs/formats.md#upgrade) checks the installed program on every node, and restarts them together.
- A node that is rebooted cleanly while another is dead comes back by itself.
- A node on a slow machine leads fewer shards, and busy shards are led by different nodes. In a cluster of twelve or more, a missing text is no longer sought on every node.
- `cluster status` names every wait after a reboot, and warns of a zone whose loss would stop a shard.

## What 0.3.0 fixed

- A revision during a move or a crash no longer loses its post's files, and a revision is saved only once its text has come.
- `go-on` covers no node that starts while it runs, and ends a wait for an emptied node even if the rebooted one has missed the shard's last move. A node that has missed a group's founding serves that group even while the catalog has no majority.
- A post that a carrier has delivered no longer stays pending because one receipt came too early, and a carrier whose quota is full no longer stalls for minutes.
- `getBodies` never calls a current version `replaced`, at a relay or at a node that lags.
- A relay that is too slow to speak or to greet no longer keeps a retracted text on an unwatched personal server. Clients dial slow relays less, and a full relay sends to its crowds in fewer packets.
- A hung disk of texts or attachments no longer stops its node's log, or erasure on its other disk. Files that an `uncached` revision drops are erased on every replica.
- A feed that has fallen behind on long posts catches up, where it used to read each text up to sixty times.
- Stopped shards no longer block other groups' revisions, and a full disk keeps no retracted text.
- When a zone is lost during a storm, clients leave its servers within about a second, where some took half a minute. An emptied node asks for its texts in a ninth of the bytes.
- A relay that is short of cores passes on live edits before its other clients' work. A relay that has fallen behind a full node catches up ahead of that node's other reads.
- On a host that is late, a crowded group's backlog is no longer left for last.
- After a restore, the web app tells a private group's members to sign in again, or that the group is sealed. It used to say that they were banned.
- A private channel stays sealed after a plain `unseal`. It used to open to someone whose ban or loss of the role the host had lost.
- A command waits for a personal server that is starting for the first time, and says so if it may not read the server's folder.
- A shard that is only slow answers `busy`, and no longer `no_majority`.
- A write is stored or refused within five seconds, however silent the host is. `resend` queues its copy without a majority.
- A personal server gives up an unwatched group's texts when a slow relay has brought no news of it for 26 seconds. It then discards the group's search index too.
- A carrier saves posts behind a retracted draft. An edit for a shard that was given up is listed as `lost`.
- After a disaster, a returning hand-over restores its owner, and replies keep their threads. A rejection that a paired device may overrule is listed as pending, with `why: "unknown"`.
- After a disaster, neither a member whose ban was lost nor a device whose revocation was lost reads a private group. The host hides a post whose retraction it cannot tell from a thief's.
- A post that is sent again, or written while another waits for slow mode, passes no ban that has failed on another of your devices.
- After a disaster, a device that its root key has not confirmed adds nothing to a private group, and uses no moderator's power but to tighten.
- A change to private no longer loses to another change of the profile. A `hide` of a post in a private channel that you are not in is refused, where it stayed pending.
- A group's export holds no words of a rejected edit.
- The web app checks a newcomer's recovery phrase, ends sessions reliably, marks owners and moderators, and counts unread posts rightly.
- Notifications survive a wrong clock and a machine without IPv6. A logout no longer makes a node's restart count as a reboot.

## What 9996345b fixed

- Replicas decide each command alike, and nobody is told an outcome that a majority has not reached.
- A machine that went back in time gives no number twice.
- A post is `saved` only once a majority has synced its text. `recover` keeps the texts of shards that kept their majority.
- No request ends a node or takes its memory, and the overload of a reconnect storm ends with the storm. A relay asks other nodes for views while one has too many.
- A node checks its whole log while it runs, and a leader that makes no progress steps down.
- A node writes a deleted file again, starts on a full disk, and loses only the texts that damage lies in. A bad block stops only its own group, and one broken link stops no drain.
- A revocation is acknowledged only by nodes that have stored it. A node goes on giving verdicts over a line that stays slow.
- A shard goes on when a stopped group is mended, or when the one node that still has that group dies. A node that was long away mends the others before it gives up its copy.
- `follow` and reads call a view fresh only while it is, and `follow` keeps its channel after a restore. A revocation is done only once the host enforces it.
- A personal server that nobody watches leaves a late node or relay in time to erase a retracted text within 30 seconds. If the other servers are swamped too, it stays, and drops the texts of its views until someone reads them again.
- Signing out leaves nothing in the browser. Two moderators' changes cannot add up to an open door.
- Groups, retractions, revocations and recovered texts return after a restore in many cases in which they did not.
- `flush` exits with 0 only on evidence, and one that is repeated goes on where the last stopped. Recovered records go to paired devices, and can be revised offline.
- After a disaster, a seal no longer stays for a device that is online, and a revoked device learns when another's proof has had its copy saved.
- After a disaster, a group's new owner brings back a lost hand-over, and the owner brings back the joins that used an invite. The owner's server hides a post whose witnessed retraction the host cannot tell from a thief's.
- After a restore, a join by an open door takes no use of an invite, and a closed channel keeps its last name. A lone node's proofs outlast its growth into a cluster.
- After a disaster, nobody reads a surviving text while a ban or retraction may still return. An invite that had ended with its maker's role admits nobody, and a retracted post keeps its pin. `remove` voids no old proofs unasked.
- A hidden post keeps its text and files on the host, so it is whole when it is shown again. Its owner gets it with `account recover`, and `retract-all` takes recovered posts that a restore has lost.
- A client sends nothing through a relay or a proxy until the host has vouched for that connection.
- A killed `init`, `restore`, `reissue` or `join` can be run again, and a following backup goes on after a dead node is removed. A refused `remove` changes nothing.
- A post that is sent again during a restart leaves its revision's text alone. Any replica with room fetches evicted texts back, and a read finds a text as soon as its owner is back.
- No paired device, carrier or import sends an edit ahead of its abandonment or its device's revocation. A failed shutting of a group's door holds back the posts behind it, and a failed ban those from the member's other devices too, if they arrive after it from a device that has not heard of it. A member's export has the host's proofs.
- An operator's command finishes if its output cannot be written, and a file of certificates is read whole or refused.
- A restart on a full disk takes back no post. Pages in large groups keep their reactions, and mark unread posts and mentions in every channel.
- A post by name goes to the channel that has the name now, and a forgotten group sends no notification.
- The web app keeps your place behind a thread and after Back, keeps a rejected name in its dialog, and offers a moderator only what they may do. Its counts of replies leave out retracted and hidden ones. A member's export has their blocks.
- A ban or hiding that is made and taken back offline does not lift another moderator's. `resend` finds an earlier release's copy of a post however far back it is.
- In the web app, a second Save is never dropped, no revision or resent post passes a ban or a change to private, and no number of hidden posts makes others count as unread.
- If you have several devices, `resend` of an edit that is no post reads the log back to when that was written, to find an earlier release's copy. In a busy group that can take long.
- A queued post or revision whose text a stolen device has erased is abandoned, and no longer destroys the saved version. So one that another device has retracted waits for the verdict on that, and no carrier is given it meanwhile.
- Wrapped invites, browsers' recordings and more SVGs are taken. Notifications are retried for each browser.

## What those fixes cost

- Each edit waits for [one more round trip between the nodes](bugs/minority-outcome-is-told.md), and each post for [another and a sync](bugs/saved-before-text-is-synced.md).
  On one machine, these add about 0.9 ms and 1.7 ms to the median time to `saved`, and the second adds 13% to the nodes' CPU.
- A revision waits for [a further round trip and sync](bugs/pending-revision-erases-text.md), so that its text outlasts a crash as it is saved.
  In three alternate runs each on a quiet machine with 32 cores, that moved `hot-group`'s median time to `saved` from 11.3, 11.1 and 11.3 ms to 11.7, 11.9 and 12.9 ms.
- After a reboot, a shard that needs that node waits while another of its nodes is away or empty, until `cluster go-on --accept-loss`. A shard's only replica waits for every other node.
- Each edit waits for [a second sync](bugs/second-vote-after-crash.md) of the write-ahead log, which adds about 2 ms more to that median.
- A shard waits while two replicas disagree and the third is away. One that can write texts on only a minority saves no cacheable post.
- In a split, groups stop on a side that has neither the catalog's majority nor most of the nodes, and a revocation can wait until they have. Retractions wait there too.
- A node that has reached no majority for 25 seconds, or since it started, serves public groups only to members who were already connected. Personal servers still show their own views.
- A personal server of an earlier release meets a `conflict` if it makes a group private and leaves it open, after another device has turned approval off. It can turn `open` off with that change, and on again afterwards.
- After a disaster, a seal also waits for the root keys of the owner and the moderators. If no personal server holds one, its member runs `hearth group confirm`, or the operator waives them. Those on an earlier release must upgrade or be waived.
- After a disaster, pinned lists keep their order, for which a pin that was put below another waits for that one. A slow clock no longer gets an unban rejected, and a device reports to the seal of a group that it has never heard of.
- After a disaster, a personal server gives back no earlier text until it has synced with each paired device, which may hold a lost retraction. That includes posts that were still pending. Revoke a device that is gone, or run `hearth peer remove`, or those posts stay blank.
- Under a seal, new moderation waits for its author's root key, and for everyone who outranks its author. Only the operator can end a seal early, so `hearth group unseal` and `end_seal` are now rejected as `not_permitted`.
- After a disaster, a group on a shard that lost entries shows no text until its seal is over, or the operator runs `cluster unseal`. That includes groups that `cluster seals` still lists from a disaster before this upgrade.
- Where proofs are void, a moderator must lift another's lost ban again.
- If a node missed `replace-key`, a disaster asks about the old key until a backup has found the new one on every node.
- A personal server's database keeps 2 MiB more in reserve. In a group of over 128 members, the first post that seems to mention you fetches all names.
- Hiding no longer erases a post from the nodes' disks. That takes a retraction or `cluster purge`.
- Over TLS, connecting through a relay or a proxy takes one more round trip, and needs a majority of the host. A personal server that is upgraded before its host may need `--older-host`.
- After a ban or a change to private has failed on one device, another that has not synced, or runs an earlier release, has its next post rejected once.
- A browser has one session, for one member. A new device's page fetches up to 2,000 unread texts for each channel.

## Promises that became weaker in 0.2.0

These compare with 56c5a26, and the brackets give the promises' numbers.

For members:

- Without a majority, reads go on but give no texts after 25 seconds (C14).
- If a text can reach no replica, the answer is `no_majority`, although its edit may be in the log (C13).
- An edit that waits for a missing one holds up only what needs it, so others can be saved before their `after` (C7).
- Posts wait behind their author's ban, removal or change to private, and may be rejected if that fails (L10).
- After a disaster, each group is sealed until its moderators are back or someone ends the seal. A lost edit with no valid proof is checked as a new one (O20, O22, O24).
- A live edit can wait 30 seconds before the answer `busy`, and backlog 4 minutes. Each connection can add 8 KiB to the queues' limits (C43).
- In a storm, offline retractions can wait for seconds (C44), and a crowded group's backlog goes more slowly, its queued retractions included (Y12).
- A group that nobody watches is updated only every 7.5 seconds (L13). While it is busy or flooded, it may not be readable offline (L16).
- A personal server that nobody watches stays with a late server for up to 160 seconds. Its views are marked stale meanwhile, and retracted texts stay on its disk (L12, R17).
- A client for which no member waits may take a second to reconnect, and clients wait for a busy server (L12, L13).
- `device revoke` is pending for some seconds while a node is away. The revoked device may miss the entries just before its revocation (A2, Y3).
- A session ends 30 days after the app was last loaded, and not after signing in. "Sign out" ends only that browser's session (A41).
- Attached videos lose their subtitles and chapters (A34).
- `resend` refuses an edit that would undo a later one, and needs the host for a lost post (L18).
- Other programs cannot open `home.db` while its server runs. Back it up with `export-records`.
- An earlier release's personal server cannot audit a group that has changed, and may stop syncing with an upgraded device (F6). An upgraded one does not use a host from before 981eb36.
- An unknown XRPC method gets 501, and a wrong verb 400 (L4).

For operators:

- A proof that the host has lost data halts every group until `recover` (C15, O19). A node whose log is contradicted stops that shard until then (C28).
- Copied data folders do not resume by themselves. Run `cluster moved` after a move, and `recover` after putting images back (C21). With one replica, a node on a new folder needs `cluster adopt`.
- `recover` and `restore` erase every text and file on the host, until their owners bring them back (O16, O17).
- Nodes keep damaged files until you free them with `cluster set-aside --free` (C28).
- `recover` and `restore` stop to ask before they give anything up, or trust a replaced key or an earlier restore (O16, O17, O27).
- A replaced key's proofs count again if a disaster took their edits and you say that no thief has it (O10).
- `remove` replaces the signing key, so every client connects again. It and `drain` wait until the node's texts are copied (O5, O6).
- `backup` fails rather than replace a fuller backup, so have scheduled ones report failures. `cluster follow` works only with nodes of its own release (O12, O13).
- `purge` and `suspend` wait up to 28 seconds for a silent node, and fail if a majority has not confirmed them (O11, O27).
- `/ready` also fails while the disk is hung or short of room (O31).
- A node may take 5 seconds to stop (O8). Its unit can also write `/var/lib/hearth-state` (O38), and `/cluster` needs no token on loopback (A32).
- A relay keeps attachments in memory, and does not tell its clients of the nodes (Y2, L20).
