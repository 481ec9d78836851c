# A page that comes late

## The problem

The server renders every page, so a click only asks for one. With the server stopped, a click on a public group left a private group's box
on the screen. When the server came back the page changed, the new box took the cursor, and the rest of the sentence was posted in public.
A slow or frozen server does the same, and so do Back, a dialog that opens late, and the jump that follows joining a group.

## Options

They were weighed by argument. Only the last was built.

| Option | What is wrong with it |
|---|---|
| Never move the cursor to a new page | It stops the leak, but the page still changes in mid-sentence, and every change of channel needs a click. |
| Refuse clicks while the server is lost | A frozen server is noticed only after six seconds, and a slow one never. |
| Make the old page inert until the new one comes | Nobody can write during an outage, though the tab queues posts for just that case. Keys go nowhere, and then into the new box. |
| Let typing call the move off | It leaks the other way. After Alt+↓ the cursor is still in the old box, so a quick typist's text for the new channel stays in the old one. |
| **Asking takes the cursor out, and going back into a field calls the move off** | Chosen. Text is written only in a box that the member chose while they could see it. |

Keys that are pressed between the request and the page go nowhere, and that page then leaves the cursor alone. That loses a few letters at
worst, where any guess at their box could publish them.

## What it took

Calling a move off was not enough. The answer may be on its way, and each answer is a difference from the last, so the tab had to draw it,
which destroyed the box. The tab now drops those answers and asks for a whole page.

A dialog's ✕ had the same cause: it asked the server for a page without the dialog. It now closes in the browser, as a phone's menu does.

The tray showed a closed channel's draft only while that channel was open. A test that tried to move the draft to another channel found that.
