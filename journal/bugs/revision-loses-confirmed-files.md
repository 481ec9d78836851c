# A revision lost the files that it pinned again

- **Found by:** a model that tested the nodes.
- **How it showed:** A host with one replica was drained while captions were corrected, and 65 to 70 of 90 confirmed files ended on no node. A crash just as a revision got its number lost its files too.
- **Cause:** Four places took a missing text for one that pins nothing: the sweep, the replica whose log stands still, the ten seconds of grace for a late text, and a carrier's `uncached` flag.
  Also, a round of copying covered only the entries that it began with. Files that were borrowed for a version that had just been replaced were refused, and the round still counted as whole.
- **Fix:** A file is erased only if its post is withdrawn, or the current text is at hand and does not pin it. The grace and its clock are deleted. A replica that stands still is told which files are pinned.
  Copying compares the same posts again until they lack nothing that another replica has, whatever their versions have become.
- **Tests:** `a_file_outlasts_a_sweep_that_finds_no_text_for_its_posts_revision`, and the stories `kept/revision-during-move-loses-files` and `kept/revision-and-crash-lose-files`.
- **Cost:** A replica that never gets a revision's text, as when it was away and the text forbids caching, keeps the earlier files until the post is retracted or revised again. No reader is given them.
