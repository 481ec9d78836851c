# One command hosts a community

## The problem

A first real set-up took 21 commands, 13 ports and 11,000 words of reading: three nodes, a personal server, a proxy and a certificate. A choir needs none of that until it has grown.

## What was chosen

`hearth host` holds the HTTPS port, and runs the ordinary `hearth server` and `hearth home` as children on their ordinary folders. So no second kind of node exists, every operator's command works on it, and
growing is the usual join. `a_community_grows_to_three_nodes_and_then_outlasts_its_first` posts throughout a growth, stops the first machine, and has a newcomer read every text from the other two.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Processes | Two children, each started again after a pause | All in one process. Either server ends its process on a panic, and both assume that they own its signals. After growth a node's failed disk must not take the web app down. |
| One port for two servers | A small proxy that routes each request by `/xrpc/` | Routing each connection by ALPN, which would spare the node's clients a copy. But a browser or `curl` can send both kinds of request on one connection. Handing the personal server's routes to the node's listener would make the node depend on it. |
| The personal server's way to the node | Loopback | The domain. That fails behind a NAT that does not loop back, and while a certificate is out of date. The cost is that links must leave loopback addresses out. |
| ACME library | `instant-acme`, by the authors of rustls, over Hearth's own dialling | `rustls-acme`, which owns the acceptor and brings a second HTTP client and `futures-rustls`. `instant-acme`'s own client brings HTTP/2 and a platform verifier. |
| Challenge | TLS-ALPN-01 | HTTP-01 needs a second port. |
| A default authority | None: `--acme` must be given | Using Let's Encrypt unasked would agree to its terms for the operator, and would make every trial call it. |
| A failed order | Logged, and tried again after 2 minutes to an hour | Exiting. A unit restarts after 2 seconds, and Let's Encrypt allows five failures an hour. |
| Children of a killed parent | They stop when a pipe closes | `PR_SET_PDEATHSIG` needs `unsafe` or Linux alone, and fires when the parent's thread ends. |

Links are printed once, and afterwards only to a terminal, since whoever reads a log could use them. A first design printed them on the run that founded the group. That run may never get its certificate, so the folder now notes whether they were printed.

If `home/` is lost, the command does not make a new owner, who could not even read the group. It says how to restore or recover, and goes on when the owner is back.

## What was not measured or tried

The proxy's cost was not measured. It opens a loopback connection for each request, and copies each WebSocket's bytes once more. A host that notices that has outgrown one machine, and its other nodes and relays end TLS themselves.
ACME was tried only against Debian's `pebble` 2.4.0: a first order, two renewals, a refused challenge, a damaged file and a forgotten account. It has never met a public authority.
