# Directives on the community's own server

A purge and a suspension bound only nodes and relays. But the members of a `hearth host` community read from a personal server that is the operator's too, and that went on showing everything. Nothing here was measured, and only the chosen design was built.

## How it learns of them

| Option | Why not, or why |
|---|---|
| An entry in the log | It would bind members' own servers too, which a purge must not, and a restore of the cluster can lose it. |
| Ask the host for each text, as search does | It costs a round trip for each read, fails open while the node is down, and cannot tell a purge from a suspension or a seal. |
| The supervisor fetches them from the admin port, and passes them on | The personal server would serve for a moment before it heard, and would need a stored copy for when the node is down. A backup would bring an old copy back. |
| **The personal server reads the node's file** | The node writes it before it confirms a directive, and a restore of the cluster fills it. It is there before either program starts. So the personal server stores nothing, and its format stays. |

A file that cannot be read stops the start, and later lifts nothing. The `hearth` crate passes in the function that reads it, since `hearth-home` knows none of a node's formats.

## Where they are checked

A text is in a view or in a member's own records.

Views already had a bar for retracted posts, which frames, replies, peers, listeners, files and the index all heed. Directives are now part of that bar. A suspension empties the view's bodies, which are only a cache.

For records, a first idea was to leave a tombstone. That is wrong: an export or a sync would carry it to the member's own server as a retraction, and `retract-all` would skip the post. So a purge just erases, and a table in memory keeps the record out.

A second idea was to have every read of a suspended group's record fail, as a restored server's do. But the outbox reads records too, at each start and after a loss, and a suspension may last for months. Finding nothing is worse, since an edit would then be sent without its text.
So the host's path reads them as before, and every other passes `store::directives::withhold`. A page shows no text. An export is refused, since it would pass for whole, and a sync leaves the edit for a later meeting. A backup keeps them, since it is the operator's, and nothing else could bring them back.
A member still sees their own posts that wait for the resumption.

## What is left

- A backup of the accounts that was made before a purge still has the text. A server that is restored from it erases that at its start.
- The personal server obeys about a quarter of a second after the node, and the command does not wait for it.
- It knows only what the community's own node knows. That node hears of a directive which was given while it was down when it is back.
- `hearth home`, run by hand on that folder, was a member's own server [until it remembered the file](bugs/home-by-hand-obeys-no-directive.md).
