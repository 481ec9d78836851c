# Scripts that ran a large community

[The journal](../../checking-a-large-community.md) has their results. Run them from the repository's root, with `known-issues/stories/lib` on `PYTHONPATH`, the program in `HEARTH` and an empty folder in `SCRATCH`.
Run `fill.py`, and then `check.py reads announcements browser lookups moderation links`. A failed check prints `FAULT`. The browser's steps and the lookups also print what they saw, for a reader to judge.

Only `links` can be repeated on the same community. Its third member never signs in, because the script does not answer the question that a shared server asks.
