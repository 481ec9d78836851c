# The files of a post that was shown again were not copied if their owner had left

- **Found by:** a model fixing `files-never-copied`.
- **How it showed:** A member left a private group, and their post was hidden and shown again. Its file could then be opened only once somebody had asked for it while their server was online.
- **Cause:** A hiding empties the caches, and an owner learns of the unhiding from a view that a former member does not have.
- **Fix:** A former member's server asks for the list of their posts at each start and every ten minutes. The replica that answers looks in the audit pages for unhidings since they went,
  fetches what it lacks of their posts, and gives that to the other replicas (`bodies/reshown.rs`). The protocol is unchanged.
- **Not chosen:** To have that server offer all its posts now and then. It would upload every evicted file again, for ever, and push out newer ones.
- **Test:** `refilling::a_post_that_was_unhidden_after_its_owner_left_for_good_is_fetched_again`. The story passed, also with four nodes and a file of 3 MB, and is removed.
- **Cost:** Each such call reads up to 256 audit pages in the background, and the cached parts of those posts. One that was evicted is fetched again.
- **Left:** The copy can take ten minutes. An unhiding from before they went [was missed at first](unhiding-before-parting.md). An unhiding behind 256 later audit pages is missed. If a reader has brought the file to the answering replica first, the others are not given it.
