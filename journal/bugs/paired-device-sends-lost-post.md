# A paired device sent a post past a lost change to private

- **Found by:** CI, where `posts_wait_for_a_lost_change_to_private_on_every_device_and_for_no_other_profile` failed
  once.
- **How it showed:** A post was never listed as lost. When the test's restart was repeated 20 times on a loaded machine,
  the post turned out to be saved, in a group that was still public.
- **Cause:** By the code, a device looks up the verdict on another's edit before it sends that. If the post was listed
  as lost meanwhile, it left the order that held it back, while the disk still had it as pending. So it was sent.
- **Fix:** An edit that is listed as lost in memory is not sent after its look-up. The first guess was another race, in
  which a post is listed before it is on disk and so stays pending. That one was never seen, and is closed too.
- **Test:** `an_edit_that_is_listed_as_lost_during_its_look_up_is_not_sent` and
  `a_text_is_listed_as_lost_only_once_it_is_on_disk`.
- **Cost:** None.
