# After a restore, a purge that first named the wrong group never reached the community's pages

- **Found by** a model testing [an earlier fix](directive-for-lost-post.md), which caused it. No release has it.
- **How it showed.** The mistyped purge failed but was stored. The corrected one succeeded, and the personal server of `hearth host` went on showing the text.
- **Cause.** The first purge of a post stands, with the group that it named. Nodes go by the post alone, but that server looked only in the named group's views and index.
- **Fix.** It goes by the post alone too.
- **Test.** `hosting::page::after_a_restore_a_purge_holds_though_it_first_named_the_wrong_group`. The tester's story failed without the fix; this test was not run so.
- **Cost.** Each purge makes that server look through all its views.
- **Left.** By reading, such a purge does not end the right group's feeds, so a relay keeps the text for up to ten minutes. A resumed `follow` does not list the post as withdrawn either. Letting a later purge replace the group would end both, and needs a turn for each purge in the book.
