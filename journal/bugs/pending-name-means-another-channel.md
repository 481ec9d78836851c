# A post to one's own new private channel was saved in an open one

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** An offline owner created a private `plans` and posted there. Her view still gave that name to an open channel, which had been renamed since. Both edits were saved, and strangers read the post.
- **Cause.** The outlook passed over a pending edit whose name the view gave to something else, as one that would be rejected. A pending renaming, and a pending role, went the same way.
- **Fix.** Every write reads names through `writes/meaning.rs`. A name that a pending edit gives means that edit's channel or role, or is refused. The edits are listed when the request arrives, so a rejection during its wait changes nothing.
- **Test.** `home::private_logs::a_name_that_a_pending_edit_gives_never_means_another_thing`.
- **Cost.** Whoever queues a second `general` by mistake must give the first one's id until that edit is rejected.
