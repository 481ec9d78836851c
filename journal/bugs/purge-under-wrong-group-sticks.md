# After a restore, a purge that first named the wrong group never reached the community's pages or a relay

- **Found by** a model testing [an earlier fix](directive-for-lost-post.md), which caused it. No release has it.
- **How it showed.** The mistyped purge failed but was stored. The corrected one succeeded, and the personal server of `hearth host` went on showing the text. So did a relay.
- **Cause.** The first purge of a post stands, with the group that it named. Nodes go by the post alone, but that server and the relays' feeds went by the group.
- **Fix.** A purge of a post that the host lacks names no group, and then ends every feed. The community's server goes by the post alone.
- **Not chosen.** Letting a later purge replace the group needs a turn for each purge in the book, which is a change of its format.
- **Tests.** `hosting::page::after_a_restore_a_purge_holds_though_it_first_named_the_wrong_group` and `barring::a_purge_that_names_no_group_ends_a_private_channels_feed`. The tester's two stories failed without the fix; these tests were not run so.
- **Cost.** Such a purge makes every reader of the host follow again. Each purge makes the community's server look through all its views.
