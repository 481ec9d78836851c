# Joining from a link

## The problem

Tried as a new organiser would, a host was easy to run, but nobody could be brought to it. Each member took two commands on the organiser's machine, and after a
restart their phone said "Run hearth web". The aim was a first post within four screens of a link. It takes three: a name, the phrase, the channel.

The options below were weighed by argument. Nothing here is on a hot path, and nothing was timed.

## Who holds which key

| Option | Outcome |
|---|---|
| The server makes the root key, as `account add` does | The operator would own the identity for good, and nobody could leave. |
| The browser signs every edit | The outbox, returning edits after a loss, and retraction from a second browser would all need a page to be open. That is a personal server in JavaScript. |
| The browser makes the root key, grants the server's device key, and forgets the root | Chosen. It is the grant that pairing uses, so hosts need no change, and leaving is `account recover` and `device revoke`. |

Web Crypto has Ed25519 and SHA-256, and the server already has the BIP 39 words, so the app still needs no package. The test that moves a member types the browser's
phrase into the command line, which checks the two implementations against each other.

A first sketch answered a valid grant with a session. But a grant is in every run that its device signs, so it is public. A sign-up also needs the root key's signature over a
fresh challenge, and the same signature is how a phrase signs in.

## Strangers must cost nothing

The sign-up page is the first part of a personal server that anyone on the internet can call. `request-device` writes a key file for each call, so it could not be reused. A challenge
carries a MAC and is stored only once answered, and the device key is derived from it.

Checking an invite's uses in the group's view is not enough. Joins can wait, for the door's limit or an outage, and meanwhile one single-use invite would make any number of accounts.
The server counts its own sign-ups against each invite, in the transaction that takes the place.

A member's disk is counted by triggers on the two tables that grow, and checked where every edit is stored. A check in the `write` method would have missed edits that come by
sync from the member's other devices. One limit for everything would have stopped a full member from retracting, so texts stop first and withdrawals last.

## A flag or a command

`--sign-up GROUP` was the first idea. A group has no id until the running server has founded it, so every organiser, and `hearth dev`, would have had to restart. The terms are a row
in the database, set by a command. The row also says whose view checks the invites, which a private group needs.

## Passkeys

`webauthn-rs` is the usual crate, but it brings OpenSSL into a program that has none. With no attestation, the browser hands over the public key in a standard form, and an assertion is
four comparisons and one signature check by `aws-lc-rs`. Signature counters are ignored, since synced passkeys do not keep them.

Until now a session could make nothing that outlasted it. A passkey does, so "Sign out everywhere" removes passkeys too, and plain "Sign out" became local to one browser.

## Hosts in links

Released servers read a link by taking what follows its last `/` or `#`. So the host goes in the query and the code stays last, and they still join by new links.

An address from a link is a stranger's choice. Checking it once would let a name be pointed inwards later, and a host can name further servers in its greeting. So the check is the
connection's dialler, and the fact that the host came from a link is stored, handed to paired servers, and given to `audit`.
