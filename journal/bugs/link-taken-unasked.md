# After a restart, a browser took a housemate's link without asking

**Found by** a model testing the web app, in `link-taken-unasked` and `link-into-the-app`.

**The cause:** the question was asked only if the browser showed another member's live token, and a restart leaves it none. A post could also
link into the app, since `://` was looked for anywhere in an address.

**The fix:** a server with several members asks unless the browser shows a session of the link's own member. A web link needs `//` after its scheme.

**Tests:** "a housemate's link is not taken unasked after a restart" in `safety.test.js`, and `nothing_that_a_member_writes_can_act`.

**It costs** one question at each first sign-in to a shared server.
