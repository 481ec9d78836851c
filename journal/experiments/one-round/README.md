# The beat, search and one-command hosting, set aside

`all.patch` has every change outside the journal from `3cb252dc` to `19693841`. Many of the journal's pages describe that code, and link to pages that only the patch has. It also fixes most of the known leaks and losses.

It was set aside because no run of CI passed on it. The last two whole runs each failed for one reason, which the other did not show:

- A node [did not erase a file](../../bugs/hung-texts-kept-a-file.md) while its disk of texts hung.
- In the checker's short run, a relay answered `getBodies` with `replaced`, though the checker found no entry in that call's time at which it was so. We guess that the relay judged by a state from before the version that was asked for. We have not traced it, or looked for it at `3cb252dc`.

To go on, revert the commit that added this folder, which keeps the history. Or run `git apply journal/experiments/one-round/all.patch`. Then mend those two faults, and list any that stays open.
