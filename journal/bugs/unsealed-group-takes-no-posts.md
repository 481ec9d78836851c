# One reaction stopped a member's posts to a group that was unsealed

**Found by** a model testing disasters on real processes. The operator had ended a seal while a moderator was away, so a member's lost post was held. She reacted to it, and all her later posts stayed pending.

**The cause:** her server took the held post for one that was on its way. So the reaction only followed it, and nothing was unchained from the reaction.

**The fix:** a lost text that a seal holds counts as missing, as another member's does. What names it is parked, and the rest passes. Edits that were reviewed before the host said `sealed` are reviewed again.

**Test:** `a_lost_text_that_a_seal_holds_keeps_back_only_what_names_it`.

**Cost:** the reaction can be listed as lost until the post returns.
