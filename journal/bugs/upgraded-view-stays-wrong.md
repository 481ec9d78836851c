# A view that 0.1.0 got wrong stayed wrong after the upgrade

- **Found by** a model testing upgrades.
- **How it showed.** A moderator cleared a reaction while a member still ran 0.1.0, which passes over that. The member upgraded, and still saw the reaction in fresh reads.
- **Cause.** A view that an earlier release had saved was distrusted only after a loss, for the sake of seals. The spot check needs new checkpoints, which a quiet group does not have.
- **Fix.** Every view that either release saved is shown offline, and loaded anew once online.
- **Test:** `views::a_view_that_an_earlier_release_kept_reads_offline_and_is_loaded_anew`.
- **Cost.** An upgraded personal server loads each of its views once more, and holds older pages and texts only once they are read again. A later tester had 50 of 700 texts offline after that.
  A view of 56c5a26 is not spared, since it may have come from 0.1.0.
- **Left.** A view that an unreleased build has saved again since is trusted. The same tester found that a device of 0.1.0 ends each sync with a paired device that has made a newer kind of edit, such as an invite.
  That fault is in 0.1.0 itself, so the changelog says to upgrade paired devices together.
