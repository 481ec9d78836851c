# A retraction for the wrong group was dropped while the right one was out of reach

- **Found by** a model reading the personal server's code, as a lead. It then repeated on real processes.
- **How it showed.** An offline device retracted another device's post in the wrong group. It came online while the right group's shard was down. The outbox said that the retraction took nothing down, and the post was never retracted, even once the shard was back.
- **Cause.** The search for the right group took "no answer" for "no such post", and then closed the case.
- **Fix.** The case stays open until a group has the post, or every group has given a fresh answer or a refusal. The outbox reports the miss at once, as before. An open case is stored as `missed = 2`, which an earlier release reads as a miss, so no version changed.
- **Test.** `a_retraction_for_the_wrong_group_finds_its_post_once_the_right_one_is_in_reach`.
- **Cost.** While one of the member's groups is out of reach, each open case asks all of their groups again every few seconds. A case that was closed before this fix is not opened again.
- **What failed.** The first two versions of the test passed without the fix, since the device found the right group anyway. It failed once no other server of that group was up while the device was offline, so the device had probably heard of the post from a peer.
