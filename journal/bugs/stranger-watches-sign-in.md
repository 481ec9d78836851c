# A stranger's page could watch the next sign-in

- **Found by:** a model reading the web app's code.
- **How it showed:** A page that a port's earlier holder had left in the browser read the next run's token.
- **Cause:** It shared the app's origin.
- **Fix:** Each run has a new name under `hearth.localhost`. Behind a proxy or a tunnel the name cannot change, and the fault remains.
- **Test:** "what an impostor leaves in the browser sees nothing of the next run", in the browser tests.
- **Cost:** A tab that outlives a restart makes its requests through a frame.
- **More:** [browser-sessions](../browser-sessions.md) has the options that lost, and the wrong guesses.
