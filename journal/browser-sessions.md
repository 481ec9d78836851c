# Browser sessions and a stopped server's port

## The problem

A browser tells sites apart by host and port, and on loopback a port belongs to whoever listens. In 0.1.0 a session's token was good for 30
days. An open page sent it, once a second, to whatever took the port, and drew whatever came back. A page that was reloaded ran the
stranger's script, which could read the token from storage. The manual admitted the second and missed the first. The stories in
`web/tests/sessions.test.js` take the port of a server that they stop, and fail against 0.1.0.

## Options

The last was built first, and the third was added later. The others lost on the argument, and nothing about them was measured.

| Option | Why not |
|---|---|
| An `HttpOnly` cookie | The browser sends it to the stranger, and to every other port. |
| A key that cannot be exported, in IndexedDB | Sessions would outlast restarts. But the stranger's page can use the key without reading it, and need only stay open until the server is back. |
| A new origin for each run, such as `RANDOM.localhost` | It alone defeats a service worker that a stranger leaves behind. Not every resolver knows those names, and it does nothing behind a proxy. |
| Every session ends with the run | An open page would lose its drafts and unsent posts in the very crash that they are kept for. |
| Stored tokens end with the run, and an open page resumes from its memory | Chosen. A closed browser needs a new link after a restart, which is a real cost on a phone. |

A page that the stranger serves has all that a fresh page of ours has. So nothing that is stored can outlast a restart and be safe.

## The first design was wrong twice

It had one socket: a challenge, the server's proof, and then the page's secret.

- When its port is taken, the real server starts on another. The stranger could pass the challenge there. So the proof covers the address
  that the server listens on, and a story relays it to show that.
- The stranger could keep the page's socket, give up the port, and pass the challenge to the server once that was back. So the secret goes
  over a second socket, which is opened only after the proof, when the port is known to be the server's. The challenge is a socket too, since a
  browser keeps the connections of requests and would use the stranger's again.

## A page that lives on

Ending tokens with the run did nothing against a stranger's page that outlasts the stop. Its tab hears of the next token through storage. Its service
worker is handed the sign-in link, key and all, and can take over a tab of ours that is already open and read the token from each request. The cause is
that it shares our origin. These were weighed by argument, and the last was built.

| Option | Why not |
|---|---|
| Send `Clear-Site-Data` at sign-in | The worker answers the request itself, and an open tab is not closed by it. |
| Look for workers before storing a token | The script that looks may be the stranger's. |
| A new port for each run | There are few enough to leave a cached redirect at each. |
| A new loopback address and port for each run | Open tabs and bookmarks lose the server. Each address is another site, so an old tab cannot store a token where its reload would find it. |
| A new name for each run, all under `hearth.localhost` | Chosen. The port stays, an old name is sent on to the new one, and the names are one site. |

It took three more things.

- Such a name means `::1` as well as `127.0.0.1`, so a stranger could have had the same port on the other address while the server ran. The server holds both.
- The C library here does not resolve such names, so scripts could not use a link that had one. A link names a random loopback address and port, where
  the API answers and a browser is sent on. On a system with one loopback address, it has the name itself.
- A tab that outlives the restart is still at the old origin, and moving it would lose its drafts. It keeps the new token in memory, and a frame at the
  new origin stores it and makes the requests. A worker sees neither sockets nor another origin's frame.

## Addresses that cannot change

A proxy's name and the near end of a tunnel were left open at first, with a warning and an expected failure. The rule that closes both: **a browser signs in only at an
origin that no stranger could have served.** These were weighed by argument.

| Option | Outcome |
|---|---|
| A wildcard name behind the proxy, new for each run | It needs wildcard DNS and certificates, and a phone would lose its session and its passkeys' page at each restart. |
| Require a port below 1024 | The server would need privileges, and containers and macOS let anyone take those ports. |
| Offer a Unix socket beside the port | An option is no fix: the recipe that people already follow would stay unsafe. |
| Answer to the proxy's name only on a Unix socket | Chosen. An old setup fails at once with a sentence that names the fix. The server refuses a folder in which anyone can write. |
| For tunnels, move the link's secret from the fragment into the host name | Changing the address would then drop the secret. But programs split links at `/#key=`, and resolvers may log names. |
| For tunnels, print the run's own name with the tunnel's port | Chosen. That name means loopback at the near end too, so the manual's advice to rewrite the address had never been needed. |

The expected failure opened a link at a rewritten address and required that the worker there saw no key. No server can make that true, since the worker gets the address bar
before any request leaves. It was replaced by tests of the two ways that the manual now gives, and one that a rewritten link does not work, so that nobody learns the habit.

The socket has a second gain. With no stranger at the origin, the reason to end stored tokens with the run is gone, so a phone stays signed in.

## The command line

Its token was already new at each start, so a stolen one is useless. But its requests were not safe. `key remove` found its server, waited for
the phrase, and then sent it to the port whoever had it. And the lock that meant "running" was taken before the database was opened, while
`api.json` still named the old port. Now `api.json` itself is locked while the port is held, and that lock is checked after connecting and before
the first byte of each body. A Unix socket would need neither, but programs that follow the manual use the address.
