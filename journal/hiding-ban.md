# Hiding all of a member's posts in one entry

## The problem

A spammer leaves thousands of posts over hundreds of pages, and a moderator must be able to hide them with one entry. But an entry names the
pages that it changes, and changes each without looking at another. That is what lets a reader hold five pages of a million, and bring an old
page up to date from the entries since. An entry that touched "every page with a post by X" would need an index by author on the replicas, and
no partial view could tell which pages it meant.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| One `hide` for each post, sent by the moderator's server | Not one entry. It must first find the posts, it takes as long as the spam did, and lifting it would undo other moderators' hides. |
| The entry rewrites the marks pages | Unbounded work inside one `apply`, on the thread that serves every group of the shard. |
| A flag in the member's row | A wrapper names its owner by DID, so a reader would need the number and the member page of every author on screen before showing anything. A reader that lacked one would show the spam. |
| A list in the core | Chosen. |

## What we chose

The core lists the hidden DIDs. Every reader holds the core and gets the common section, so the list is always as of the view's own number, and
it does not matter how old a timeline page is or when it was loaded. No page of posts changes, and a post's own mark stays as it was, so lifting
the ban brings back exactly what was visible. `Wrapper::showable` and `PostView::new` now take the core, so that no path can ask whether a post
may be shown and forget the list.

The price is a bound: 4,000 such bans in force, about 280 KB of core. Past that a plain ban still works. A post pays nothing. A reaction,
revision or pin looks at whether the list is empty, and only then reads the owner's row.

Feed buffers and views drop the member's bodies at that entry. The nodes' disk caches cannot, since they are keyed by post and have no index by
owner. They check the state before they serve anything, so the bodies stay there unserved until they are retracted or pushed out.

## Two more kinds of page

The same constraint shaped display names and the audit log. A name's page follows from the hash of the DID, so a reader needs no look-up to
find it; a name in the member's row would have needed the number. An audit page covers 256 entry numbers, and an index page says which of 4,096
of those exist. Both follow from the entry's own number, so no effect had to carry a position, and a log of 50 million entries has 48 index
pages. A list of recent acts in the core was the simpler choice, but it would have forgotten the old ones.
