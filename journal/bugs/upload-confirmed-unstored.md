# An upload was confirmed whether or not any replica had stored it

- **Found by** a model checking its record of clients' requests against the promises, from the code, beside [a quick revision's loss](quick-revision-uncaches-file.md).
- **How it showed.** In a test with one broken link, a replica got an offered text before it had applied the post. It dropped the text for good, and the owner was told that all was in.
- **Cause.** A replica judged a share by whatever state it had, and the node that took the upload ignored every outcome, its own too.
- **Fix.** A share names an entry, and a replica holds it for up to 8 s until it has applied that. The reply is stale, so the owner tries again, unless this node and one other have stored the bodies.
  This node alone is enough if all others are down, being rebuilt or leaving (`bodies/share.rs`). A cache with no room takes a body and then drops it, so an upload ends there too.
- **Tests:** `links::an_upload_is_cached_by_a_replica_that_gets_it_before_its_post`, `bodies::a_text_that_is_offered_again_just_after_a_hiding_and_an_unhiding_is_cached`,
  and `bodies::an_offer_ends_though_one_replica_is_dead_and_the_others_have_no_room`, which guards against endless tries. No test brings about the stale reply itself.
- **Cost.** A call for nothing but one's own bodies waits up to 2 s for a replica that is behind, as it did for a frozen one, and longer while no other replica has stored them. The message changed, within links 5. Edits do not pass this way.
- **Not chosen.** To require every live replica. An uploader stops at the first stale reply, so one slow disk would have kept all files out of all caches.
- **Left.** A third replica that is away, or over 8 s behind, gets the bodies only when a reader asks there, or when its shard moves.
