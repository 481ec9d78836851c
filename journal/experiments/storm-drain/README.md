# Switches for the scheduler, the window and the pace

[The journal](../../storm-drain.md) has the figures. `switches.patch` applies to the commit "Let backlog buy idle cores cheaply, once a storm's first views are over", with that price set back to 8.

Each variable takes a list of numbers, and changes to the next every `HB_SLOT` seconds of the wall clock. The count `hb.slot`, over `hb.slots`, says which applied in each second.

| Variable | What it sets |
|---|---|
| `HB_PRICE`, `HB_LOW`, `HB_DOUBLING` | Backlog's highest and lowest price, and how many times as late live edits must be to raise it |
| `HB_COPIES`, `HB_RISE`, `HB_REGAIN`, `HB_BURST`, `HB_LATE` | The pace's cap in millions, its rise in seconds, the room regained in a second, and factors for what it saves up and for the lateness allowed |
| `HB_TAKEN`, `HB_WINDOW`, `HB_WAVE`, `HB_EVEN` | At 0, each undoes one change: true idle time, the window's least size, giving way to views, and sharing the unused pace |

`prices.toml` and `crowd.toml` need 16 cores, and `busy.toml` 8.
