# Typing went elsewhere, or out of sight, when its field was taken away

**Found by** a model testing the web app, in `revision-becomes-reply`, `draft-of-vanished-channel` and `reply-changes-parent`.

**The cause:** letters that followed a vanished dialog were taken as shortcuts. A draft went to the tray only if the server's page said that its
box was shut, which it does not say of a channel or a post that no longer exists.

**The fix:** when a page takes away the field that has the cursor, letters and Enter do nothing until the member clicks, or presses Tab or
Escape. A draft goes to the tray whenever its box goes while the member stays, or its channel leaves the list.

In `retracted-text-in-tray`, a revision stayed in the tray after its post was retracted out of sight. The page now names the revisions
that it keeps, and the server says which are retracted.

Faster calls also brought out a race: a rejection that outran the page emptied its field. The field now remembers what was rejected.

**Tests:** `web/tests/typing.test.js`.

**It costs** the letters that are typed before the member notices.
