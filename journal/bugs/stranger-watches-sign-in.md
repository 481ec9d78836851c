# A stranger's page could watch the next sign-in

- **Found by:** a model reading the web app's code.
- **How it showed:** A page that a port's earlier holder had left in the browser read the next run's token.
- **Cause:** It shared the app's origin.
- **Fix:** Each run has a new name under `hearth.localhost`. Behind a proxy or a tunnel the name cannot change, and the fault remains.
- **Test:** "what an impostor leaves in the browser sees nothing of the next run", in the browser tests.
- **Cost:** A tab that outlives a restart makes its requests through a frame.
- **More:** [browser-sessions](../browser-sessions.md) has the options that lost, and the wrong guesses.

## At an address that cannot change

This is still open. "what an impostor leaves at a fixed address sees no sign-in" shows it, as an expected failure. It opens a link as the manual says for an SSH tunnel, and the stranger's worker reads the key.

Nothing that the server sends can prevent that. The browser hands the whole link to the worker before it makes any request, and the worker may answer with a page of its own and never ask the server.
So `Clear-Site-Data`, a script that looks for workers, and a code to be typed in place of the link all come too late, or run in the stranger's page. A key that works only once is no help, since the stranger has it first.

The stranger must be kept from ever serving at the address, or the address must be new. Both lie outside the server:

| Way | What it needs |
|---|---|
| The proxy forwards to a port below 1024 | Nothing new. The manual says so. |
| The proxy forwards to a Unix socket | A new way to listen, and a change to each operator's proxy. |
| A new name for each run under a wildcard | A wildcard in the operator's DNS and certificate. |
| The run's own name through a tunnel | It is not enough. Anyone at the near end can learn that name while the tunnel is up, and take the port when it drops. The server never hears of that, so the stored token is still good. |
