# A retraction in the web app waited behind photos

- **Found by:** a model testing members' everyday use, in `upload-holds-retraction`, `photos-hold-retraction` and `slow-photo-drops-retraction`.
- **How it showed:** On a thin line a confirmed retraction took 91 to 112 s, or was never made.
- **Cause:** The fix for `post-goes-to-stranger` put all calls on one socket, each whole. The server read nothing while it sent a reply, and gave a reply 90 s
  whatever its progress. Sixteen previews that waited for the host also stopped it reading.
- **Fix:** Calls and replies go in pieces that carry an id, and take turns. Each side has at most four pieces unanswered, so no buffer on the way holds more.
  The server always reads, and files take at most half of a page's sixteen calls.
- **Test:** `web/tests/tunnel.test.js`, "on a thin line a retraction passes a file" and "… passes more previews than a page has calls".
- **Cost:** Files move at 64 KiB for each round trip at most: by arithmetic, 640 KiB/s at 100 ms.
- **What failed:** A second socket for large calls looked simpler, but a post could then have passed the ban before it.
