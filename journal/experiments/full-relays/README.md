# Full relays

[The journal](../../full-relays.md) has the results.

- `full-relays.toml` is a third of `half-on-two-cores`, with a large audience and three relays of one core.
- `split-late-erasures.patch` has the load tool print each erasure of over 30 s, and whether its view could have held the text or was set aside. It changes no check.
