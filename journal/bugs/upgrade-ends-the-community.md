# An upgrade ended the whole community if `hearth host` could not start again

- **Found by** a model testing [the fix that made the host restart](host-restarts-parts-by-a-stale-path.md). No release has it.
- **How it showed.** With a TLS key that could not be read, which a running host outlasts, the check passed and the upgrade ended everything.
- **Cause.** The check ran only the node's command line.
- **Fix.** The node also runs the host's, with a variable that ends it before it takes the folder or a port.
- **Test.** `hosting::supervising::an_upgrade_changes_nothing_if_the_host_could_not_start_again`.
