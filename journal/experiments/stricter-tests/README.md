# Trying the stricter tests

[The journal](../../stricter-tests.md) has the results. The scripts need `known-issues/stories/lib` on `PYTHONPATH`, and the program in `HEARTH`.

| File | Use |
|---|---|
| `mutants.patch` | Seven bugs on top of 05348bcc and the stricter tests, each switched on by a value of `MUTANT`. It also puts back the looser tests of polls and of the mirror, as `old_...`. |
| `copies.py` | Has the outside checker judge a real node's verdicts on copies. It needs `checker` on `PYTHONPATH` too. |
| `moved.py`, `restart.py`, `search.py` | Three [stories](../../checking-the-stories.md#a-second-run), changed to print why they fail. |
