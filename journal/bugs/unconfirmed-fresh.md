# `group list`, `status` and `follow` said fresh without grounds

- **Found by** a model testing answers: `list-claims-fresh` and `follow-frozen-home`.
- **Cause.** The lists and the start of `follow` gave a view's ten-second freshness, and asked for no confirmation. The follower never noticed that beats had stopped.
  Neither the lists nor the web app wrote the view before showing it, so a crash could take back their number.
- **Fix.** The lists ask for confirmation, and `follow` is stale until it has one. A follower that hears nothing for five seconds says stale, and the server now beats also while it
  leaves out other channels' entries. The lists and the open group's page write the view first.
- **Tests.** `a_list_of_groups_that_the_host_does_not_confirm_is_stale` and `no_crash_takes_back_…` in `whole_reads.rs`; `a_follower_says_stale_while_its_personal_server_is_frozen`
  and `a_follower_whose_beginning_…` in `lagging.rs`.
- **Cost.** A list sends one probe for each group, and waits up to three seconds on a silent link. An open page of a busy group has its view written more often.
