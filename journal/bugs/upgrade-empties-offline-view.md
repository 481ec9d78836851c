# The first connection after an upgrade dropped posts that could be read offline

- **Found by:** a model testing recent fixes. That of [upgraded-view-stays-wrong](upgraded-view-stays-wrong.md) brought it.
- **How it showed:** A server of 56c5a26 held 700 posts with their texts. It was upgraded, was online for 15 s, and went offline. It then had 50 texts.
- **Cause:** A view that an earlier release saved is loaded anew. That dropped all its pages and bodies, and only the newest were fetched again unasked.
- **Fix:** The view fetches every page that it held, whenever no other is wanted. Its bodies are set aside in memory, and each returns only if the new pages show it (`follow/regaining.rs`).
- **Test:** `views::a_view_that_is_loaded_anew_after_an_upgrade_keeps_the_texts_that_still_stand`, which failed before. The story that showed the bug marked a view as an earlier release's, and now reads 700 of 700.
- **Cost:** One call for each 48 pages that the view held, once. No text is fetched again.
- **Later:** A server that was stopped during those calls, or whose view jumped then, still lost the older posts: 1,372 of 1,500 for a tester on a thin line. The old view cannot stay on the disk, since its texts may be
  retracted. So the new one is saved with the list of pages, and after a stop it fetches their texts too, newest first and as far as it has room. We keep no list of posts, which could take a megabyte.
  `views::a_view_that_is_stopped_while_an_upgrade_loads_it_anew_gets_its_older_posts_back` was an expected failure, and now passes.
- **Not chosen:** To undo the earlier fix, which would give wrong answers as fresh. To trust views of 56c5a26, which may have saved again what 0.1.0 got wrong.
