# Links in posts led to the wrong place

- **Found by** a model that used the web app in Chromium.
- **How it showed.** A post's link with `。`, `、` or `'s` after it led to its author's server, and `#channel` stayed text there. A thread's address opened the channel's end. A link that was pressed just as the page scrolled opened another part of its channel.
- **Cause.** An address ran on to the next space, a channel's name had to end in one of a few ASCII marks, and a link's thread was dropped. The browser tells of a scroll a frame later, by when the address had changed, so the old timeline set the new one's window.
- **Fix.** An address ends at a wide mark, and one of the app's at the first letter that a place cannot have. A name ends where a mention's does. Only the timeline of the current address moves the window.
- **Test.** `spelling.test.js`: "a link ends where its sentence goes on…". `places.test.js`: "a link leads to its post, though the page scrolls…".
- **Cost.** A bare address cannot hold a wide bracket or comma. A Markdown link can.
