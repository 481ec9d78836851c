# Experiments with relays

| File | What it is for |
|---|---|
| `cold.toml` | Kills every relay, for [a cold start](../../relay-first-seconds.md#cold-relays). |
| `servers-3000.toml`, `servers-6000.toml` | Show what [twice the servers](../../relay-first-seconds.md#twice-the-servers) cost. |
| `flood.py` | Models [what idle servers receive](../../idle-bytes.md) in a storm. |
| `one-in-each-pass.patch` | Answers one poll in each pass of a relay's threads, and more only when they are late. It passed its tests, and [gained nothing](../../relay-first-seconds.md#what-failed). |
