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

## Four ways round the limit

A review found that the room bounded little. A newcomer could read or found any number of groups, each with a view of many megabytes. Their own second server could name 16,384 groups at each
meeting. The check ran only for a new edit, so an edit could come bare and its file later. And a crash between taking a place and becoming a member spent a single-use invite for good.

| Option for views | Outcome |
|---|---|
| Charge a view's size on disk | Others decide that size. A member could follow a thousand empty groups, and have them filled afterwards. |
| A fixed number of groups | It is a second limit, which `--disk` would not raise. |
| Charge each group as a full view, when it is taken up | Chosen. The 16 MiB are the view's 8 MiB of texts and a guess at its pages, which were not measured. |

Views count only against what adds a text or a group. Otherwise an operator who lowered `--disk` would leave a member unable to leave the groups that fill their room.

## Removing an account

About twenty tasks hold a member's edits, seats or device in memory, and two index the devices by author. Erasing under them would need each to expect that. So the member is shut out at once, in the one
function that adds a session, and is erased at the next start, before anything is loaded. The price is that the disk comes back only with a restart. Their row of `sign_ups` stays, since it has used an invite.

## A flag or a command

`--sign-up GROUP` was the first idea. A group has no id until the running server has founded it, so every organiser, and `hearth dev`, would have had to restart. The terms are a row
in the database, set by a command. The row also says whose view checks the invites, which a private group needs.

## Passkeys

`webauthn-rs` is the usual crate, but it brings OpenSSL into a program that has none. With no attestation, the browser hands over the public key in a standard form, and an assertion is
four comparisons and one signature check by `aws-lc-rs`. Signature counters are ignored, since synced passkeys do not keep them.

Until now a session could make nothing that outlasted it. A passkey does, so "Sign out everywhere" removes passkeys too, and plain "Sign out" became local to one browser.

That was not enough, in two ways. A token was judged when a request's head came, so a thief could hold back the input of `web-link` or `add-passkey` until after the sign-out. And links were ended
before sessions, so a thief who kept trading one for the other slipped between the two. A token is now judged again once the input is whole. Each trade shares a lock that signing out takes alone.

## Hosts in links

Released servers read a link by taking what follows its last `/` or `#`. So the host goes in the query and the code stays last, and they still join by new links.

An address from a link is a stranger's choice. Checking it once would let a name be pointed inwards later, and a host can name further servers in its greeting. So the check is the
connection's dialler, and the fact that the host came from a link is stored, handed to paired servers, and given to `audit`.
