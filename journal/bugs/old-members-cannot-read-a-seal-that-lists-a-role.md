# A personal server of 0.3.0 could not read a group whose seal listed the taking of a role

- **Found by** a model that was testing [the closings of private logs](../private-closings.md) on real processes, in two runs of two.
- **How it showed.** A host was upgraded and then restored, and a reader recalled a lost taking of a role. Members who still ran 0.3.0 could then read nothing of the group, though it was public, until that edit was back or waived. Nothing was lost.
- **Cause.** The seal is in the core, and those servers cannot decode its two new kinds of closing.
- **Fix.** Both are encoded as the revocation of a key that is made of the role's id and a mark. An old server keeps those bytes whole, and shuts out no device for them.
  A further field would not have done, since an old server drops it, and its copy of the core then has another hash.
- **Tests.** `a_seal_lists_a_private_logs_closings_in_a_form_that_earlier_releases_keep_whole`, and the story with a built 0.3.0.
- **Cost.** An old server calls such a closing the revocation of a device.
