# Scripts that tried to read private channels

[The journal](../../checking-private-channels.md) has their results. Each prints `ok` or `FAULT` for each check. They were run on the shared stories' rig, of which `known-issues/stories/lib` has a copy, so put that on `PYTHONPATH` and name the program in `HEARTH`.
The check "suspended: no text" in `directives.py` is wrong, and `suspension.py` replaces it.

`homes.py`, `load.py` and `unseal.py` are from the second trial. Before the fix, `unseal.py` printed `FAULT` for each new post, and `homes.py` for an export of the entries that had survived.
