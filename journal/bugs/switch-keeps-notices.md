# A browser got the notices of a member who had left it

- **Found by:** a model trying the web app as a new user.
- **How it showed:** After a switch to another member, the first one's notices still came, with private groups' names.
- **Cause:** A subscription ends with its session, and a switch ended no session.
- **Fix:** A switch ends the old session, and the browser removes its service worker and the notices that it shows.
- **Test:** `signing_out.test.js`: "switching member signs the first out of every tab, and ends their notices".
- **Cost:** None.
