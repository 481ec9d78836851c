# A revoked device's feed got one last frame of later entries

- **Found by** a model checking its record of revocations under load.
- **How it showed.** A key was revoked in another group. Five seconds later a private group saved 20 posts together with the same revocation, and the device's feed got all 20 entries, though no text.
- **Cause.** A follower that met an entry which shut its reader out sent everything up to that entry, whatever else had ended the reader's access before. The member's leaving or ban did the same.
- **The same mistake at relays.** A node tells its relays of a revocation only if the key is still a member's by the group's state. That state can be frames ahead of the feed.
  So when a burst ended with the revocation, a relay heard nothing, and gave the device the burst's first 1,024 entries.
- **Fix.** The last frame needs a refusal that tells the member's standing, which only an unrevoked key gets, at a node or through a relay. Without one, a key gets only its own revocation, and only if that is
  the next entry (`Exclusion::parting`). A node tells its relays of a revocation by anyone who ever joined the group.
- **Tests.** `revoked::a_device_that_is_revoked_elsewhere_gets_no_last_frame` failed before. `revoked::a_device_that_is_revoked_elsewhere_gets_no_frame_of_a_burst_that_ends_its_access` needs a race, and one round of it
  failed in one run of six with only the first half of the fix. It now makes four rounds.
- **Cost.** A device that is first revoked in this very group misses the entries that come in one frame with its revocation, and then that entry too. So does a reader whom a seal lists, or whose access cannot be
  confirmed just then. A relay asks about each reader of a private group again after every revocation there, as it did after one elsewhere. Edits do not pass this way.
- **Not chosen.** Telling which group revoked a key first. The nodes' list does not say, and another node's word can arrive before the entry itself.
