# Forms, drafts and sending again

## The problem

Using the web app as a new member would, with someone else acting at the same time, turned up sixteen ways to lose or undo something. The
worst made a private group public: a form that was left open sent all its fields. Most had one of four causes. Each choice below was made on
the argument; no loser was built or measured.

## A field has two owners

The server redraws a page many times a second, and a browser stops following a field's default once it has been touched, even after a save.

Refusing any save after someone else's change would have been simple, but would refuse a change of About because the name had changed.
Instead the page compares each field with its default. An unchanged one follows the server and is not sent. A changed one stays, and if its
default moves too the member is asked. The request names the version on the page, which covers the moment before the next drawing.

## The page moves under the pointer

Ignoring any click that comes just after the page has moved would also ignore a quick moderator's next press, and say nothing. So only the rest
of a double click is dropped, and a row that leaves a list keeps its place while the pointer is over it, as a browser's tabs do.

## Writing that is nowhere yet

Drafts in the browser's storage would outlast a reload. But erasure does not reach that storage, a draft usually becomes a post, and whoever
takes the port can read it. They stay in memory, and leaving is confirmed.

Putting an unanswered post back in its box made the member guess whether the server had it. Now the tab offers it until it is answered, under a
random key. The edit's nonce is the hash of that key, so the stored edit is itself the record that it was done, and a crash cannot part the two.

## Which edit replaces which

A rejected post that was sent again must show as such on every device, and be erased with the new one.

| Carry the tie in | Against |
|---|---|
| A column, synced beside the edit | A new field for peers and in exports, which a 0.1.0 device would drop |
| The edit's `after` | It waits for a verdict. A refused edit has none, and a new epoch can lose one. |
| The edit's nonce, as the last 8 bytes of the rejected id | Chosen. The host can see the tie, which the two edits' sizes and times suggest anyway. |

Copies that 0.1.0 sent again have no tie. Matching them by their text could erase a record that nobody retracted, so they are left to be retracted by hand.

Since then a copy also keeps its record, and [sending-again.md](sending-again.md) says why.

## Markdown

The parser has no switch for link definitions, entities or emphasis within an address, and escaping them shows the backslash inside code. Those
signs are swapped for noncharacters before parsing, and back afterwards. Reading the renderer for more of the kind found links' titles, a fence's
first line and the numbers of a list. A seeded test of 20,000 random texts now checks that every word and number reaches the page.
