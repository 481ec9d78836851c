# The next person at a browser got the account

- **Found by:** a model trying the web app as a new user.
- **How it showed:** After a sign-out, a reload opened the account with the session of a tab that had been closed. An older tab also stayed with the first member after a switch.
- **Cause:** Each tab kept a session of its own, and signing out ended only that one.
- **Fix:** A browser has one session. A second sign-in of the same member keeps it, and another member's ends it. A tab is signed out as soon as the stored token changes. A tab from before a restart hears of that through its courier.
- **Test:** `signing_out.test.js`: "signing out in one tab ends the sessions of closed ones", and the two stories about a restart.
- **Cost:** Two members can no longer use one browser profile side by side.
- **What did not work:** Keeping a list of tokens to end later would have left them readable in storage while the server is down.
