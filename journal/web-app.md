# The web app

## The problem

Members had only a command line. An app for them must show what the personal server's view shows and nothing else, lose a post the moment that
it is retracted, stay usable at 4,000 edits a second, and be built by `cargo` alone.

## Who renders

Only the last option was built and measured. The others lost on the requirements.

| Option | For | Against |
|---|---|---|
| A script that follows entries and keeps its own timeline | Least work for the server | It repeats `apply`, and every way that a text can go: retraction, hiding, a hiding ban, a lost membership, a new epoch. It must take in 4,000 entries a second to show 50 posts. |
| `hearth-client` compiled to WebAssembly | One copy of the rules | A second target and a binding tool, so not `cargo` alone. A copy of the view in each tab. |
| The server renders the page again whenever something changes | No rule and no cache in the browser. Its cost follows the window, not the rate. | Every dialog takes a round trip, and nothing new opens while the server is gone. |

A page is a function of the member, the place and what the server holds. That removed whole kinds of code: quotes, dialogs, pins and search results
lose a retracted text because they are rendered again. Forms carry a request that Rust serialised, so the script knows no kind of edit but a post.

The browser asks and the server answers once. Pushing would need a queue or a rule for dropping, and a tab that wakes from sleep could not tell an
old message from a new one. With questions, the page applies the protocol's own rule of freshness: it trusts an answer for a time after it *asked*.
It is a WebSocket because a browser allows six HTTP/1.1 connections to a host, and six tabs would take them all.

The API's `read` was no use here. It waits for a majority and then writes the view to disk, which is right for one command and wrong ten times a second.

## Sessions

Cookies ignore ports. On loopback, every other program that listens would be sent the session, and `SameSite` counts those as the same site. So the
token is in the origin's storage and goes in a header. Images then cannot be plain addresses; the script fetches them, which also means that no
member's file is ever served from the app's origin. [Browser sessions](browser-sessions.md) tells why that token was later made to end with the server.

## Search

A view holds 8 MiB of text. Reading it all takes less time than typing a word. A full-text
index in SQLite would keep words in pages that erasure does not reach, so there is none.

## What went wrong

- **A post that was never seen.** At 2,200 posts a second, a window of 50 turns over in 23 ms, and the page is drawn every 100. A member's own post
  would have gone from pending to out of sight. Their posts of the last five seconds now stay at the end.
- **Resting in proportion to cost.** After a rendering the server rests eight times as long, so that a search cannot take a core. The first run had
  pauses of a second: the newest text was 1,008 ms old at p99, against a median of 108. A rendering that had only waited for the database was charged
  for it. The rest now follows the cheaper of the last two renderings. The next run had 178 ms at p99, and 60 at the median.
- **Mentions that were looked for too early.** Each unread post is looked at once, and the first look came before the page with the member's name had
  loaded. A screenshot showed it; the tests, whose names were already held, did not.
- **A session could do too much.** It could add a peer at any address, which on a server that hosts others scans the operator's network, and pair a
  device, which outlasts signing out. Its peers now pass the test of published addresses, and pairing is left to the command line.
- **A founder who was banned** still had an outlook on the group from their own founding edit, and so was shown an empty group of their own.

## Speed

A group of 60,000 members and a million posts takes 4,000 edits a second from 5,000 of them, all in the open channel:
posts of 150 bytes, reactions, revisions and retractions. The member types and posts throughout two minutes. Three nodes, the personal
server, the load and headless Chromium 156, with no GPU, share 20 cores of an AMD EPYC VM over loopback. This is one run of

    cargo test --release -p hearth --test e2e -- --ignored --nocapture time_to_show

| What | Median | Slowest | Samples |
|---|---|---|---|
| From a sign-in link to 40 texts on the page, in a new browser profile, on a server that has never seen the group | 139 ms | 146 ms | 5 |
| The same, once the server follows it | 123 ms | 130 ms | 5 |
| From a key to the next frame | 6 ms | 42 ms | 1,718 |
| From Enter until the post shows as saved | 81 ms | 269 ms | 96 |
| The age of the newest text on the page, which was never stale | 60 ms | 225 ms | 1,238 |
| A search of all that the server holds, when that is ASCII | 38 ms | 42 ms | 5 |

| Memory | At 20 s | At 60 s | At 120 s |
|---|---|---|---|
| The script's heap, after collection | 2.3 MiB | 2.4 MiB | 2.4 MiB |
| DOM nodes | 3,123 | 3,134 | 3,296 |
| The tab's process, resident | 179 MiB | 183 MiB | 190 MiB |
| The personal server, resident | 154 MiB | 161 MiB | 126 MiB |

The page takes a third of a core. No longer run was made, so it is not known where the tab's slow growth ends. At this rate posts
pass too fast to read; scrolling up holds them still.

## Bounds on a page's work

Each rendering must be cheap, so each search that it makes has an end. The manual gives the bounds that a member is likely to meet. These are the others.

- A search lists its newest 1,000 matches, and "Search older posts" fetches 10,000 at a time. Members are searched 1,024 at a time.
- Mentions are looked for in a group's first 256 channels. One is told from that of a longer name only if that member is among the group's first 128, or has lately been shown.
- Files move at 64 KiB for each round trip, taking turns with other calls, so that a retraction does not wait for a photo.
- The parts of a page are read one after another. In a busy group, one can be a few edits ahead of another until the next rendering.
