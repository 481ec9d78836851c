# Checking vouches, relays' passes, search and backups

A tester who wrote none of these read their code and tried them on real processes, on a busy machine, with one node unless it says otherwise. Each trial ran once or twice.

## What was found

| Fault | Ending |
|---|---|
| A relay [let in a device that the nodes refused](bugs/relay-trusts-devices-of-an-older-group.md), in a group that had proved to be older than the loss. | Fixed |
| The restore in [Hosting](../docs/hosting.md) failed when followed word for word. The page said to copy the authority once, and `restore` wants a copy from after the backup. | The page now copies it last, every day. The test had always done so, which hid the fault. |
| That page did not say that a whole restore ends every invite, and can undo later bans and retractions. | It does now. |
| The words of posts that a ban hides stay in the search index's file, which is by design. The manual said that hidden texts leave it. | The manual is corrected. They are never found. |

## What held

- **Two losses in a row,** with everyone's devices waived after the first, and a ban and a revocation lost in the second. Neither reader got a text, by a relay that had run throughout or by a chain of two that began after the vouch. Nor did the stolen device once a public group turned private. Their disks had none.
- **A recovery from one node of three,** which had missed a ban and a revocation. Neither reader got a text. The seal stayed until the member who had revoked was back, probably since the owner could prove that revocation.
- **Housemates** of an owner and of a moderator: a plain member, one with no root key, a stranger and one whose ban was lost. While sealed and afterwards, each got only what was theirs from `read`, `search`, `show` and `members`.
- **Honest members** retracted while refused, and read again by their root key or their phrase. After a second loss the phrase was asked for again, and the kept word added no entries in 15 s.
- **Closings through two chained relays.** A ban, a revocation and a change to private each stopped 20 followers, half of whom polled, and six latecomers, four of whom had false signatures. Four honest followers got the next post.
- **Search** answered 44 odd queries rightly: quotes, operators, punctuation and seven scripts. Retracted, hidden and replaced texts and file names were not found, on three servers. Retracted words left every file, also on a server that was dead at the retraction. A banned housemate found nothing, online or offline.
- **A personal server that was killed** while it indexed 12,000 posts kept none of 201 that were retracted meanwhile. One that was killed during a backup erased its copy of the database when it started again.
- **`hearth host`** ran on `localhost` with a certificate of our own. Four backups that were killed left no file, and three restores that were killed could be repeated. A file that was cut short was refused.
- **A post that was retracted after the accounts' backup** was not shown, and left every file, after a restore of the accounts and of the whole folder. With both backups older than the retraction, it stayed blank until the paired device that knew was back.

## What was not checked

- A recovery in which some shards keep their majority
- Relays under load, where the pacing of polls matters, and summaries
- Anything in a real browser, including search there. Browser members were played by their requests.
- A search index that is large or over its quota, and purges
- ACME, the Debian unit and growing to three nodes
- A retraction after both backups that no other device knows of. That post returns, as the manual now says.
