# A retraction for the wrong group was dropped if its author then left that group

- **Found by** a model testing [an earlier fix](wrong-group-search-gives-up.md). 8ead677 has it too.
- **How it showed.** An offline device retracted another device's post in the wrong group, which was private, and then left that group. The retraction was listed as saved, with no note, and the post stayed up.
- **Cause.** The check took the group's refusal for proof that the post was there, since an outsider's retraction is saved only then. But she had been inside when it was saved.
- **Fix.** After a refusal the member's other groups are asked all the same. If one has the post, it is retracted there, and the outbox says so.
- **Test.** `mistakes::a_retraction_for_the_wrong_group_finds_its_post_though_its_author_has_left_that_group`.
- **Cost.** Such a retraction stays `unchecked` while another of the member's groups is out of reach, even if its own group was right.
- **Left.** If the post is in no group that the member can still read, the retraction is taken to be right, and has no note.
