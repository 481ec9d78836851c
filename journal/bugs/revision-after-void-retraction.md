# A revision after a rejected retraction was never stored

**Found by** a model testing members' servers (revision-after-void-retraction, void-retraction-revise-loses-file).

**How it showed.** A stolen device's retraction was rejected, and the author revised the post. The revision was saved, but its text and files were not on their disk.

**Cause.** `records::put` dropped a record for any tombstone, also a void one.

**Fix.** Storing a record lifts a tombstone whose retraction does not count. While another device's retraction has erased the post and has no verdict, a revision is refused.

**Test.** `keys::revoking::a_revision_is_refused_while_a_retraction_is_in_doubt_and_kept_once_that_is_void`.

**Cost.** Such a revision must wait for the host.
