# Checking a community of 2,000 members and 50,000 posts

A model that built none of it ran such a community, and compared the answers with its own record of what it had sent. It found no leak and no wrong answer from the local API or the command line. It found one bug in the web app, which is open.

Three nodes, a relay and 14 personal servers ran on loopback. Eight of those servers held about 250 members each, who made every post through the local API.
The group was public, and 8% of its posts were in a private channel that 201 members held. A tenth of the later posts were replies. Forty members posted by bots' tokens. There followed 2,000 reactions, 500 retractions, 400 revisions and 100 hides.
The scripts are in [experiments](experiments/checking-a-large-community/README.md). Unless it says otherwise, this page reports one run on the optimised build of 3badab6b.

## What it found

1. **A link to a post in another channel can open the wrong part of that channel.** It failed in 8 of 16 tries over four runs, at desktop and phone size. The address asked for post 12,345, and the tab then sent `at=12345&from=9913`, which fits the last page of the channel that it had just left.
   Our reading of `moved`, in the web app's script, is that a scroll of the old timeline is handled after the address has changed. The script scrolls to the link and presses it at once, so people probably meet this less often. Nothing is lost or shown to the wrong reader.
2. **In a group with a private channel, a reply or reaction is refused if its post is not held and the host does not answer within a second.** That holds for members outside the channel too. The error is `not_found` and says to try again, and nothing is queued.
   It is the known cost of [a fix](bugs/hide-outside-a-private-channel-stays-pending.md). The table below has the counts. Every edit that was taken was saved in the right log.
3. **A table with an escaped bar or a spoiler in a cell is shown as plain text,** since its cells are counted by their bars. The spoiler stays hidden.

| Replies and reactions to old posts, by a holder and an outsider on new servers | Refused |
|---|---|
| With no load | 0 of 40 |
| While 24 members posted 137 times a second | 0 of 120. The slowest took 1.2 s. |
| The same, while each node in turn hung for 3 s | 0 of 36 |
| The same, while their relay hung for 3 s | 2 of 12 |
| Offline, to posts that the server held, also after its restart | 0 of 16 |
| Offline, to posts that it did not hold | 8 of 8 |

## What held

| Tried | Result |
|---|---|
| Reading the four filled channels whole, before and after the bans | Order, texts, authors, names, bots' badges, revisions and counts of reactions all matched. |
| 114 searches, each paged to its end: words, stems, accents, an ideograph, `from:` and `in:` | Each gave exactly the expected posts, in order. None gave a private post without `in:`. |
| 180 single posts, 40 threads and 7 searches for members | All matched. |
| `@everyone`, `@staff`, a name, a retracted announcement, and three levels, for 22 readers | All counts matched. An author without `announce` mentioned nobody, and taking it away silenced earlier posts. |
| 150 reports, of which 20 were then closed | The owner and a moderator on another server listed exactly the open ones. Four other members, two of them reporters, got none of another's reasons. |
| Five outsiders of the private channel, with a moderator and holders' housemates among them | None got a text from 16 calls. Six servers with no holder had none on disk. |
| Eight holders were banned, removed or lost the role under load, four of them with a node dead | None got the next post. Each was shown the right reason, or none. |
| Chromium, as a holder at desktop size and an outsider at phone size | Badges, a table, spoilers, links to channels, completing a mention and search worked. No private text reached the outsider's tab, even at a private post's address. |

An earlier run on the tests' build of de115b5b agreed, as far as it went. Its whole reads failed because the script had left its own replies out of the model, so it compared no searches. That omission was corrected, and no check was loosened.

## Times

All processes shared eight cores with other tests, and the 32-core machine had a load of 96 to 194. So these figures say little about a quiet machine. Each is a whole call from Python, in milliseconds.

| Call | Calls | Median | Slowest |
|---|---|---|---|
| `search`, first 50: a common word | 16 | 31 | 61 |
| A rare word | 16 | 35 | 170 |
| Two words | 16 | 49 | 182 |
| `in:` | 16 | 32 | 83 |
| `from:` a name | 18 | 65 | 99 |
| `from:` a DID | 16 | 21 | 104 |
| In the private channel | 3 | 15 | 15 |
| A later page of up to 1,000 | 115 | 90 | 452 |
| While the index fills, which took 9 and 16 s | 86 | 153 | 2,027 |
| `get-post` | 180 | 14 | 35 |
| `get-thread` | 45 | 19 | 35 |
| `find-members` | 7 | 17 | 21 |
| `list-unread`, first | 22 | 79 | 151 |
| `list-unread`, again | 78 | 31 | 107 |
| `set-notify` | 78 | 5 | 11 |
| A report, until saved | 150 | 48 | 94 |
| `list-reports` | 4 | 38 | 83 |
| `get-reason`, under load | 9 | 165 | 200 |
| `hearth search` | 10 | 39 | 64 |
| `hearth show` | 10 | 29 | 49 |
| `hearth thread` | 10 | 17 | 30 |
| `hearth members --find` | 10 | 25 | 42 |
| `hearth unread` | 11 | 37 | 110 |

Every median of a complete search is under the target of 100 ms, but the slowest are not. No process used over 143 MiB.

## Not tried

- A community of ten times the size, a quiet machine, or a slow link
- Push notifications, `follow`, attachments, exports and peers
- A private group, several private channels, a restore, or search while offline or over its quota
- The dialogs for reports, reasons and levels in a browser, and copying a post's link. The script wrote its links itself.
