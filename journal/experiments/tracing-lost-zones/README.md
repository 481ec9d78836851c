# Tracing where a live edit waits

These found [the relay's one line](../../bugs/live-edits-wait-in-a-relays-line.md).

- `trace.patch` applies to `05348bcc`. It counts the milliseconds that live runs spend at a node's gate, in their batches, on the whole node and on the whole relay. Those are the `z.*` counts in a report's `.seconds.jsonl`.
  With `ZTRACE=FILE` it also writes each slow run, each change of supplier, and once a second how far a large group's feed is behind.
- `one-relay.toml` is the workload of the comparison. It takes twelve cores and three minutes.
