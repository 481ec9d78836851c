# Freshness on the host's word

## The problem

The manual promised that a view which is not stale holds every edit from more than 10 seconds ago, also through a relay. But `#head`, `#heads` and `stale` were not signed.
A relay could keep back a retraction and all after it, answer each probe with the old head, and the reader would show the text as current for ever.

A signature for each question would close that, and cost the nodes a signature for each of 16,000 polls and 1,700 probes a second. Nothing on a node may grow with the clients.

## The design

Servers already merge questions into rounds. Each question now brings a nonce. A round builds a Merkle tree of its nonces, and asks upstream with the root as its own nonce.
The node confirms the round's shards as before, builds a second tree of the heads, and signs the two roots. Each server on the way down adds its part of the path, and hides the heads that its client does not follow.

A view is signed for each caller anyway, so its header simply repeats the nonce.

## Why it is safe

Say that a client takes head `h` of a group to be fresh from time `t`, when it sent the nonce `n`. Then every edit acknowledged before `t` has a number of at most `h`:

1. `n` is a hash of a secret that never leaves the client, so nobody knew it before `t`.
2. The signed root is reached from `n` by hashing, so nobody knew that root before `t` either.
3. A node signs a root only with heads that it read after a confirmation which began after the root had come. A round takes its nonces in the same step in which it closes to new askers.
4. So that confirmation began after `t`, and it covers all that was acknowledged by then.
5. The leaf names the group and the head, and is under the signed root of heads. The epoch is in the signed part.

No clock is compared with another. A relay can still delay or drop an answer, and the view then turns stale within 10 seconds.

The digests of heads are 16 bytes long. A collision would take 2^64 steps, but needs a say in the honest tree, whose leaves have fresh random salts. What is left is a second preimage, at about 2^128.
The salts also keep a former member from guessing a private group's head by its digest. The tree of nonces keeps whole hashes, since the relay chooses all of it.

Members may upgrade before their host, so a client must take an older host's unsigned heads. A relay could therefore claim that the host is old. Over TLS it cannot, because the endorsement that every relay must
get now says that the host signs. Without TLS nothing is authenticated, and the client only refuses to go back once it has seen a newer greeting.

The client's secret does not come from its seed. That feeds a quick generator whose other draws are public, such as the nonces of edits.

## What it costs

Each figure is the best of 200 on one core of a crowded machine, in the tests' optimised build, with the host's own key and so no warrant.

| Who | Step | µs | Bytes |
|---|---|---|---|
| Node | Signing a round of probes | 12 | |
| Node | Signing a round of 1,000 heads, and encoding them for a relay | 337 and 160 | 38,194 |
| Relay | A tree of 1,000 nonces; reading 1,000 heads | 251; 342 | |
| Relay | One client's proof of 4 of those heads | 4.4 | 1,268 |
| Client | Checking that | 56 | |

By arithmetic, eight relays that each poll 3,000 groups twice a second cost all the nodes together 0.024 cores, whatever the number of clients.
An idle server with four groups at each of three nodes is sent about 3.5 kB more for each poll, or 500 bytes a second.

## What lost

| Option | Why not |
|---|---|
| Signing the host's time, and fixing the offset once for each connection | It makes freshness rest on a node's clock running at the right rate, and needs an offset for each node. |
| A signature for each group in each round | 3,000 groups, two rounds a second and eight relays make 48,000 signatures a second, and a client checks one for each of its groups. |
| One signature over a plain list of heads | Each client would be sent the whole list, and learn every private group's head. |
| Making views fresh only by a probe afterwards | It adds a round trip and a check of access to each join, and a view that is not followed has no probe. |

## Views that cannot go out of date

On the worst day 83,000 of 177,000 views were refused because they had waited for over five seconds, and would have been stale on arrival. Each refusal kept one of 48 places idle until its client asked again.
A view now takes its connection's newest nonce when its turn comes, so its wait does not count against it, and the refusal and the kept turns are gone.
A ping was to carry that nonce at first. But pings back off to 15 seconds, and behind backlog a relay passes them on to a node. `#renew` has no answer and goes no further than the first server.
