# A replica with the right entries and wrong pages served them for some seconds

- **Found by** a model reading the project's records, where [minority-outcome-is-told](minority-outcome-is-told.md) admits it.
- **How it showed.** Only by reading. No known bug gives such pages.
- **Cause.** The mark covered verdicts and entries. Pages were compared only at checkpoints, every 5 seconds.
- **Fix.** The mark covers the new value of every row that a command hides from readers: pages, verdicts, members, tombstones and memos (`state/results.rs`). Of a timeline it covers the length and the new posts, since one replica may hold a blank for the rest.
- **Test.** `a_wrong_page_beside_the_right_entries_gives_other_results`. The simulator already shows what follows from a different mark.
- **Cost.** Each command encodes and hashes each page that it changes once, with XXH3.
