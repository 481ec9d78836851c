# Staying put while the whole host is late

## The problem

When `whole-network` collapsed, its clients dialled 333,000 times for a server that seemed overdue, stalled, lagging or silent, and asked for 23 million bodies. No relay had failed.
Each move cost a handshake, an endorsement, a check of access for every group, and a second copy of every unanswered edit. Reading the client showed five ways in which lateness became work.

| What was late | What the client did |
|---|---|
| A probe, by 1.25 s | It moved to any server that said hello. Nothing could excuse a probe, as an empty `#answers` excuses an edit. |
| A pong, by 0.1 s | It dialled, though every answer had been seconds late. |
| Polls, by 17 to 22 s | It probed each group, which ended the group's rest. Then it greeted another server every 64 s. |
| Polls, by 37 to 162 s | It moved blindly, even to a server that said it was swamped. |
| A probe, by 3 s | It took its view to be current, asked for every body that frames had lacked, and repeated that every 2 s. |

## The rule

A client cannot tell a late host from a stuck server, but the server can. So the server says `#late` when it has evidence that the fault is not its own, and otherwise nothing.

- A node's evidence is a confirmation that succeeded and was slow. One that is cut off has none. One that is stuck in a single shard is confirmed quickly in the others.
- A relay's evidence is two upstreams that answer, since it fails over between them by itself, or one that says `#late`.

The word must be given to be had, so every real fault is left as quickly as before. The client's rule is that a server which talks is left only for one that is not swamped.
`#late` only spares it the greeting that would find that out. The blind move is gone.

A false word holds a watcher for 20 s, and a client that watches nothing for one to five minutes. Its views are marked stale meanwhile, and unwatched ones drop their bodies in time.

Bodies were at first held back as soon as a probe had waited a second. The fault test `silence` then found a text that came 7 s late, though its holder could be reached: a short outage had brought the word,
and the next confirmation came seconds after its end. So they are now held back only while the view is stale, and are due again as soon as it is fresh.

## What lost

| Option | Why not |
|---|---|
| Moving only on `#cutOff` or `#unserved` | A server that is too broken to confess would keep its clients for ever. |
| Only `swamped`, in the greeting | Each client pays a handshake and an endorsement to learn it. It is also false for the first seconds, in which all watchers stall together. It stays as the second line. |
| Saying `#late` whenever the server is in touch | A node that is stuck in one shard would keep its readers for 20 s, where they now leave in 1.25 s. |
| Treating overdue groups as stalls, and deleting `link/scouting.rs` | Progress in any group ends a stall, so one withheld group would never be noticed. Idle clients would also ping at a watcher's rate. |

`#lagging` was left alone. A relay measures it from a frame's arrival there, so a late host does not raise it, and it tells only four readers a second unless they do leave.

## What is left: a relay that is itself starved

[`starved-relays.toml`](experiments/late-host/starved-relays.toml) ran unpinned on four cores of a crowded machine, in the tests' build. Each relay's sending threads ran for 13 s and waited for about 200 s. These are single runs.

| | First run | Second run | With `excuse-opens-window.patch`, on a later commit |
|---|---|---|---|
| Dials: stalled; silent; overdue | 9; 970; 3,017 | 5; 602; 2,182 | 9; 491; 2,033 |
| Slowest erasure of an everyday retraction at an idle server, s | 55 | 40 | 43 |

Every edit had its verdict, and every view settled. But unwatched groups still became overdue, and their servers seldom heard `#late`: 93 of 4,738 did in the second run.
In 2,424 of those cases a message was waiting in the client's own uplink, and in 1,746 the view had a head whose frames had not come.

A relay passes a ping that follows backlog on to a node, and the client's window stays shut until that pong comes. Only about a kilobyte of polls, calls and retractions can pass meanwhile.
[The patch](experiments/late-host/excuse-opens-window.patch) lets one more stretch go for each ping that the relay says it has read, and has a test. It was expected to free those polls, but 2,110 of 4,689 still had a message waiting.
So that is not the main cause, and the patch was not taken. Thin lines were not tested with it. The next thing to count is whether the relay has stopped reading those connections.
