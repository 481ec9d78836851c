# nginx refused a bot's file of 1 MB

- **Found by:** a model trying Hearth as a new member would.
- **How it showed:** Behind the manual's block, the request got 413, though a post holds 5 MiB.
- **Cause:** The block left nginx's limit on a request at 1 MiB. The web app sends files over a WebSocket, and so never met it.
- **Fix:** The block allows the 8 MiB that the server does. An nginx that is already set up needs that line added.
- **Test:** `nginx.test.js` attaches 5 MB through a real nginx.
