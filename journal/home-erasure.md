# Erasing on the owner's own server

## Freed blocks

[The first design](personal-server.md#erasing-from-sqlite) searched the server's files for erased text, found none, and called the truncated journal
clean. That was a wrong guess: the search was of files, and the text was in blocks that the journal had given back. Each commit that changes a page
copies that page, with its neighbours' text, into new blocks.

`experiments/sqlite/freed_blocks.py` stores one marked row and 30 neighbours on an ext4 image, erases the row, and searches the raw image. These are
three runs with SQLite 3.40.1, on a machine with a load average of 24:

| Journal | Copies found | Median commit |
|---|---|---|
| Deleted | 31 | 1.2 to 1.7 ms |
| Truncated | 31 | 1.8 to 16.1 ms |
| Kept | 1 | 1.6 to 1.8 ms |
| Kept, and overwritten after the commit | 0 | 2.1 to 2.2 ms |

The last was chosen. Only a commit that erases something pays for the second sync; saving a view in which nothing was withdrawn does not.

SQLite plays a crashed journal back at the first read, before the journal's mode can be set, and then deletes it. Under an exclusive lock it keeps the
file, so the database is opened that way for a moment.

## A full disk

A truncated journal also needs new blocks for every commit, so on a full disk no retraction could be stored. The kept journal has its blocks
already. The database must still grow by the retraction's own rows. A spare file to delete at need would hand its room to whichever program had filled
the disk, so the spare megabyte is a row of zeros inside the database. A write that is no withdrawal may take pages only if it can put that row back.

## Retractions that were never seen

Records were erased when the view applied the retraction's entry. An import, a new device and a jump all begin past that entry, and a banned member
sees no entries at all. There were three ways to find out afterwards:

| Option | Why it lost or won |
|---|---|
| Search the log | It downloads everyone's entries, and a banned member may not read it. |
| Load each post's page | It costs a call for every few posts, and a banned member may not read those either. |
| Ask for the host's signed list of the member's own posts | Chosen. It is small, and any author with an unrevoked key may have it. |

The first plan swept whenever records arrived, which would have searched a whole log for each post from a paired device. Now a sweep leaves a tombstone
for every retracted post in its range, with or without a record here, and is remembered. While the view has skipped nothing since, later records need
no sweep.

## Keeping an erased text from coming back

The server remembers retractions on disk: all of its members', and the newest 50,000 that it has seen in each group. It then does not fetch, show or pass on that text,
even if the host has yet to save the retraction, or has lost it. Such a post shows as `unavailable`. A retraction stops counting once its key is known to be revoked, and the text is then fetched again.
