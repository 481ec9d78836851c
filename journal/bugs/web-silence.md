# The web app gave up a slow socket, and kept a silent one

- **Found by:** a model testing the web app.
- **How it showed:** On a thin line a long page never loaded. A page that asked again and again for a missing photo never reconnected its silent live socket. If only the
  socket for calls fell silent, a retraction was swallowed.
- **Cause:** One counter of silence served both sockets, so traffic on one excused the other. And a page came as one message, which the browser shows only when it is
  whole.
- **Fix:** Each socket has its own watch, which only a long transfer on the other excuses. The server answers the keep-alive of the calls' socket, and sends a long page
  in pieces.
- **Test:** `tunnel.test.js`, "a page gives up /live if it alone falls silent", the same for `/calls`, and "a page that is long in coming is not given up".
- **Cost:** One short message for each question of a page.
