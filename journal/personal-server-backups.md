# Backing up a shared personal server

## The problem

One personal server holds every browser member's account. Its database is locked while it runs, so it could not be copied, and a rebuilt server answered every phrase with "Nobody on this server has that phrase".
A copy of a stopped server's folder would restore, but it brings back whatever was taken back since: retracted texts, ended sessions, and trust in a stolen device.

## Copying

| Option | Why not, or why |
|---|---|
| Each member's export, in a loop | It holds no keys, so nobody could act afterwards, and it is not of one moment. |
| `VACUUM INTO` | It holds the database's one thread for the whole copy, and a write must be stored or refused within five seconds. |
| A second connection | The server holds the file's lock, and a rollback journal lets no reader in beside a writer. |
| **SQLite's backup API on the server's own connection,** 1 MiB between two batches of jobs | Chosen. Commits on that connection reach the copy too, so it never starts again. |

With a database of 567 MB, three backups took 5.1, 5.1 and 4.2 s. A post was written every 20 ms meanwhile, and the slowest waited 190, 172 and 351 ms, against 27, 22 and 25 ms with no backup. The median went from 7 to 9 ms to 10 to 13 ms.
One restore took 1.4 s. That was a debug build on four cores of a busy machine, so take it only as a bound. A server with thousands of members has not been restored.

The copy is made in the server's folder and then streamed, since a unit may write nowhere else. That needs room for a second database. A backup never replaces a file: a server that has lost its folder starts empty, and the next nightly run would have replaced the only good backup with an empty one.

## What a restore must not bring back

Edits have random nonces and no counter, and a verdict is final, so signing and resending need no care. The rest divides by whether the host can be asked.

- **The host knows nothing** of sessions, passkeys, tokens and added peers. They are left out of the backup. That costs every member a sign-in, and is the only rule that cannot revive one.
- **Other people's texts** in views and carried edits are left out too. They can be fetched again, and no retraction could reach them in a file.
- **The host knows** of retractions and revocations, so the server asks, with the calls that its sweep and `device find` already make.

For the time before the answer, three designs were weighed.

| Design | Fault |
|---|---|
| Serve nobody until all have been checked | One dead shard, or one member who has revoked the server's key, would stop everyone for good. |
| Hide the records, as after a disaster | Some twenty callers take "no record" for "erased". They would strike a text off the list of those to upload, send a post without its text, or write an export that silently lacks it. |
| **Make reading the record fail** | Chosen. It is one check in each of the two queries that return a record, and every caller already stops or tries again on an error. |

Queued posts wait in the outbox's existing state for an edit whose text is missing, which keeps their order.

The host answers `getOwnPosts` with `NotFound` both to a revoked key and to someone whose join is still queued. The first must stay held back and the second must be sent. They are told apart by showing the member's first edits, whose verdicts anyone may ask for.

An edit that the host never heard is lost with the disk, and so is a retraction of a post that was queued at the backup. That post is then sent. Nothing that survives can tell it from one that was never retracted.

## Coming back by phrase

A phrase signs only a challenge at first. The server asks the host whether that member is in a group that it takes sign-ups for, and only then does the page ask for the grant of a key. Sending the grant with every sign-in would save a step, but would let any server that a member mistook for theirs act as them.
The member takes a place and counts towards the hourly limit, like any sign-up. Their posts are fetched by the task that also catches restored members up, from a list on disk.

## Wrong guesses

- `hearth host` said `ready` once its personal server had connected. A node that has just started is connected before it has a leader, so the first phrase was told to try again. Both now wait for a confirmed view.
- A whole machine that was restored had lost its founder and its node's address, and printed the first invite again, which had ended with the epoch.
- A member who had revoked the server's key was thought to be able to give it a new one with `account recover`. But that asks the host with the old key, which a private group does not answer. A restored member whose records are still held back now always gets a new key, and in a browser another member's key asks.
- Once private groups [wanted a root key's word](vouching.md) after a loss, a restored machine shut out every browser member. They must type their phrase anyway, so the page now signs that word too.

With the holding back switched off and sessions left in the backup, the four tests of retractions, revoked keys, revoked devices and sessions all failed.
