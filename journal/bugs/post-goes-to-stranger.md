# The browser repeated a request by itself, to whoever had the port

**Found by** a model testing the web app, in `post-goes-to-stranger`, `click-acts-twice`, `restart-posts-twice` and `silent-connection`. A
private post went to another program, one press founded two groups, and a stored post was called refused and then posted again.

**The cause:** calls went by `fetch`, on connections that nothing had proved. Chromium repeats a POST when a kept connection breaks. A server
that was stopping also answered "cancelled" for a write that it might have stored.

**The fix:** all calls go over a socket that is opened after the server's proof (`web/calls.rs`). A broken socket leaves a call unanswered, and
only a post, which has its `once`, is offered again. A cancelled call gets no answer. A page that hears nothing for 15 s connects anew.

**Tests:** `web/tests/tunnel.test.js`.

**It costs** a second socket for each tab. A press whose answer is lost now says so, where the repeat used to hide that.

**A wrong guess:** the first three stories seemed to pass before the fix. Each run of the server now has its own name, which led the browser
past their tunnels, so they showed nothing.
