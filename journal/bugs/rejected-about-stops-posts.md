# With no host in reach, a rejected change of About stops the posts behind it

- **Found by:** a model fixing `rejected-ban-frees-posts`.
- **How it shows:** A paired device or a carrier tells that a change of a private group's About was rejected, other than as a conflict. The posts behind it are refused, and must be sent again.
- **Cause:** The edit sets the whole profile, so it cannot be told from a change to private, and only the host can show that the group is private now.
- **Not fixed.** Putting the verdict off was [tried](rejected-private-posts-public.md), and kept every later post from carriers. Trusting the old view would publish the posts of someone who did ask for a private group, if it has turned public meanwhile.
- **The same for a ban.** A model reviewing the tests saw that one of them avoided this case: a server that is offline when it hears that [a needless ban](needless-ban-stops-posts.md) was rejected cannot ask where that person stands, and stops the posts too.
- **Tests,** both expected failures: the story of the same name, and for a ban `failed_closings::and_if_its_server_hears_of_the_rejection_with_no_host_in_reach`.
- **Looked at again,** by reading, once [a lagging view](lagging-view-sends-post.md) had been mended. That leak was of this very kind, a change of About alone, so the old view cannot be trusted for it.
  What is left is to store the verdict and hold only the posts behind it until the host is in reach. That needs a new stored state, which a sync and an export must carry, since devices rely on a verdict's holder having no such post pending. It was not tried.
