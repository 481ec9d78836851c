# Making the personal server's parts depend one way

**The problem.** 68 files of `hearth-home` formed one circle of imports around `Home`, and CI listed 19 exceptions. The imports understated it: `Home` had about 350 methods in 80 files and `Link` about 150, and calling a method takes no import.

| Option | Result |
|---|---|
| Keep `Home`, and check method names in CI | Least change, but every part could still reach every field. Common names such as `read` and `write` would all need changing. |
| A chain of types joined by `Deref` | The compiler enforces the order, but each part gets all that is below it, and a call does not say where it goes. |
| **A type for each part, holding only what it uses** | Chosen. About 400 calls gained the name of their part, as in `self.views.visit(..)`. They were rewritten from the compiler's errors. |

**`Link` stays one type.** Its one lock is what keeps a view from being ahead of what was learnt from it, such as a ban. Its state moved to the bottom (`link/`), and `following`, `outbox` and `driver` add methods to it in that order.
For those, `.ci/layers.py` refuses any use of such a method's name from a part that is not above it. It knows no types, so five methods were renamed. It found one upward call that reading the code had missed.

**What had to move.** Signing and storing an edit (`accepting`) came out from under `writes`, since returning and reading need it too. Events and saving (`driver`) went above `outbox` and `following`, while calls to the host (`connection`) stayed below them.

**Default arms on `Action`.** About 100 matches had one. The 29 that sort many kinds, or decide who may read, now list all 38. The rest pick out a few kinds, as an `if let` would, or match on pairs, or belong to the load tool's model. Listing every kind in those too would have added about 2,000 lines that say nothing.
