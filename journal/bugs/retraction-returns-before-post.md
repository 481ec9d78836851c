# A post whose retraction returned first lost its place

Such a post was saved void. So its pins were void too, and a reply to it lost its thread.

From version 7 of the rules the post takes its place, and the host retracts it by the next entry, in the same command. That sequel is in the post's owner's name, since readers and personal servers find a retracted text by its entry's author.
An audit accepts it only if the log holds the owner's signed retraction. If that retraction was rejected and only bars the post, an audit cannot see it, and the post is void as before.

The test is `a_reply_stays_in_its_thread_though_its_parents_retraction_returns_first`.
