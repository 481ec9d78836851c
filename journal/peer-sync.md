# How two personal servers find what differs

A laptop and a home server may hold 100,000 records and differ by ten. The budget was 100 ms and 50 KB.

## Sets, not cursors

| Option | For 100,000 records that differ by 10 | Why not |
|---|---|---|
| Send every id | 2.8 MB each way, by arithmetic | |
| A cursor for each pair of servers | A few hundred bytes; not built | A server that is restored from a backup gives its row numbers again, and the other then skips edits for good. That is one of the cases that must work. |
| Negentropy, the set read from SQLite for each session | 111 ms, 37.5 KB | The bytes follow the difference, but the time follows the history. |
| Negentropy, the set kept in memory | 14 to 17 ms, 37.5 KB | Chosen. It costs 29 bytes of memory an edit, for members with several devices. |

The third row is the first sync after a restart, before the set was read at the start. Triggers keep the copy in memory right: they note
each changed edit in a temporary table, which is undone with its transaction. Hooks in the code were the other way, and any new
place that writes an edit, a verdict or a tombstone could have forgotten one.

The `negentropy` crate was taken as it is, behind our own storage. A release build aborts on a panic and the bytes come from a peer, so a
test feeds it 4,000 damaged messages.

## What an element is

A verdict or a retraction must count as a difference, so an element is the edit's id and four bits of what is known of it. The first plan
appended the bits as they are. Negentropy's fingerprint is a sum, so an edit that has a verdict on one side would cancel a neighbour that
has one on the other, and neither would ever be sent. The bits are now multiplied into the id's hash, and a test holds that case.

Which verdict it is stays out of the element. Two servers that disagreed would otherwise fetch that edit at every sync.

## Each side only takes

One comparison tells the dialler both what it lacks and what the other lacks, so it could push. We compare twice instead, once in each
side's turn, which is perhaps a third of the 37.5 KB. In return nothing arrives unasked: the taker applies its quota before it fetches,
and the giver decides what is on offer in one place. Ranges give away ids, so the taker compares the set that this peer could have had
anyway, not all that it holds.

## The line

TLS 1.3 with a throwaway certificate, and then a signature by each device key over the connection's exported secret. Noise would have added
a second stack of cryptography beside `rustls`. Certificates made from device keys would have to be chosen before the handshake says which
of 5,000 members is wanted, and would fail on a clock that is a year off.

A pairing code has 128 random bits, so a hash over the same secret proves it and nobody can guess offline. Six digits would have needed a
password-authenticated exchange, to save little: the code also holds an address, so it is pasted and not typed.

## Another device's queued edits

At first they went straight to the outbox, as an import's did. Each is a run of its own there, and every retraction looks through all of
its author's runs, so a second device that heard of a mass retraction would have taken quadratic time, only to send the host what it
already had. Their verdicts are now looked up first, a thousand in a call.

A verdict from one's own device is believed, since that device can sign anything as the member. But one that made a pending retraction look
saved would stop it silently. So an edit that was pending here is still sent, and the host's verdict replaces the other.

## What a large history showed

The first run that retracted 100,000 posts took 14.8 s with the host in reach, and 13.9 s for posts that were still queued. The guess was
signatures and syncs to disk. The profile had 9 s in one loop, which went through the whole outbox for each retraction to drop one body.
SQLite also locked and unlocked its file for every statement of a read, and the wait for verdicts asked for one edit at a time.
[Another page](personal-server.md#speed) has the later figures.
