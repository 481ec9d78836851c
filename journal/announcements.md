# Announcements, levels, and finding members

An organiser of 2,000 people found that an announcement notified nobody, that no channel could be muted, and that completing a mention knew only the authors on the page.

## Who decides that a post is an announcement

| Option | Result |
|---|---|
| A flag in the edit, which the rules check | Exact at the time of posting. It changes the format, and a revision would need it too. Not built. |
| The reader's server matches the text, and looks up the author's row | Chosen. No format changes, and old posts work. |

The cost is that the permission is judged as it is now, and not as it was. Giving someone `announce` makes their unread `@everyone` count, and taking it away silences it. The second is what a moderator wants after a raid.

A text is matched once for each version, to a small value: whether it names the member, everyone, or which roles. Rows are looked up only if that names many. So a group in which nobody writes `@everyone` fetches nothing new.

A longer name takes a mention from a shorter one, as "Wren Potter" does from "Wren". Applying that to announcements was my first plan, and was wrong: anyone could call themselves "everyone please", and silence most of them.
Only a longer role's name takes a mention from a role.

## Badges and notifications

Both come from one function, `Unread::alerts`, in a tab that the notifier and `list-unread` also use. So they cannot disagree. A muted channel hides mentions too, since a badge with no notification would be such a disagreement.

The notifier waits four seconds for a post to be read. With every post counting, a busy channel always has a newer unread one, so that wait would have ended even for a member who is watching. It now starts again whenever the read mark passes the post that began it.

## Finding members

| Option | Result |
|---|---|
| An index of names on the host | It adds to a node's work and state, which must follow edits alone. Not built. |
| Sifting the pages of names | Those have no standing, so it would offer people who left. |
| Reading every row and name into a directory | Chosen. It is the existing `list-members`, 10,000 at a time. |

A tab keeps the directory while a search or a mention is being typed, and reads it again every five seconds. The command line reads it for each call.

## Times

Whole commands, in milliseconds, from three new personal servers on loopback. The build was the tests', the machine was crowded, and the group had 3,001 posts. In the larger group 5,000 members had names.

| Command | 2,000 members: first | again | 20,000 members: first | again |
|---|---|---|---|---|
| `members --find` | 80 to 96 | 13 to 21 | 205 to 223 | 33 to 48 |
| `unread` | 67 to 87 | 15 to 19 | 67 to 90 | 16 to 20 |
| `channel notify` | 10 to 13 | 8 to 11 | 11 to 16 | 8 to 10 |

So the directory needs no cache that tabs share. A slow link was not tried.
