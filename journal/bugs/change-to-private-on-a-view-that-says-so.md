# A change to private lost a conflict if the view said that the group was private

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** It was seen once: a change to private that also renamed the group lost as a conflict, and the next post was saved in public.
- **Cause.** Reading gave one way to that. The edit that [only shuts](lost-conflict-leaves-group-public.md) was made only if the view showed a public group. On a view from before the group was opened, the request became one ordinary edit, which lost and was not sent again.
- **Fix.** A request that says `public: false`, or `open: false` of a private group, always begins with the edit that shuts.
- **Test.** `home::private_logs::asking_for_private_shuts_the_group_even_if_the_view_says_that_it_is`.
- **A regression,** found by a model testing this fix. That edit did not say what its author saw. So it was saved though the door's approval had been ended unseen, and anyone could join and read the post behind it. It now always says so, which the same test checks.
- **Cost.** Such a request makes two edits if it changes anything else.
