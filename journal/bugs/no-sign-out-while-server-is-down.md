# A group's page offered no way to sign out while its server was down

- **Found by:** a model testing the fixes to personal servers.
- **How it showed:** The member had to leave, and the next person had her account.
- **Cause:** The only button was on a page that the server must draw. The first test opened that page beforehand.
- **Fix:** The banner of a lost server has the button too.
- **Test:** "a browser signs out while its server is down, in every tab".
- **Cost:** None.
