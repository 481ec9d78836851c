# Without a proxy, an invite's link ended when its server restarted

- **Found by** a model trying the web app as a new user.
- **How it showed:** the connection was refused, though the invite had a day left.
- **Cause:** the link used the random loopback address of sign-in links, which each run chooses anew.
- **Fix:** it uses the run's own name under `hearth.localhost`. Nobody can foresee that either, its port stays, and later runs already redirect from it. Keeping the old address lost, since a stranger could have waited there for sign-in links.
- **Test:** "without a proxy, an invite's link outlasts a restart of its server", in `inviting.test.js`.
- **Cost:** none. The link still fails if another program has taken the server's port.
