# Refusing older hosts

Both patches apply with `git am`. They compile and pass clippy, but no test has been run with them.

- `refuse-older-hosts.patch` makes a client leave a host whose rules are older than its own, and deletes what served such a host, `--older-host` included. The hidden `group unseal` and the client's use of the greeting's `pieces` and `polls` are still there.
- `given-up-shard-test.patch` adds a test on real processes: a post to a shard that is given up is `lost`, stays so through a restart, and is saved when the shard returns.
