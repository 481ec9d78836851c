# A relay could abort at its stop

- **Found by:** a model that [read the changes for overload](../checking-overload-changes.md#what-it-found).
- **Cause:** A connection takes its timers along when it moves to other threads, and Tokio panics if a timer is polled after its runtime has been shut down.
  Connections move both ways, so no order of shutting down is safe.
- **Fix:** `hearth relay run` shuts down no runtime. A relay stores nothing, so its threads end with the process.
- **Test:** None shows the abort, which has never been seen. The tests of a relay's drain still find that it exits with 0.
- **Cost:** None.
