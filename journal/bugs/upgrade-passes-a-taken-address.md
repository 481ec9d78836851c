# `cluster upgrade` passed settings with which a node could not start

- **Found by** models testing the operator's tools.
- **How it showed.** A changed address that was in use passed the check, and the node did not come back. An empty `config.toml`, as a full disk leaves, started a node on the default ports.
- **Fix.** The installed program says where it would listen, and the running node binds those ports that it does not hold. A file with no settings is refused.
- **Test.** Two more cases in `upgrade_command::no_node_restarts_if_one_is_away_or_cannot_run_what_the_others_have`.
- **Left.** The check does not try the conversion, which would need a copy of a running node's folder.
