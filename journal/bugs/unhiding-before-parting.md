# A former member's post was not fetched again if the unhiding came before they went

- **Found by** a model testing [an earlier fix](leaver-misses-unhiding.md). 8ead677 has it too.
- **How it showed.** A post was hidden and shown again while its owner's server was off, and he was then removed. His server came online, but no node fetched the post, so a newcomer could not open it later.
- **Cause.** The host looked only at unhidings after his last change of standing, as if his server had seen all before it.
- **Fix.** For a former member it searches the newest 256 audit pages, whenever they went. [A later fix](old-unhiding-never-recalled.md) removed that bound.
- **Test.** `refilling::a_post_that_was_unhidden_before_its_absent_owner_was_removed_is_fetched_again`.
- **Cost.** Each call of a former member for their posts reads those pages in the background, also if nothing has happened since they went. A post of theirs that was once unhidden there is fetched again if it is evicted.
