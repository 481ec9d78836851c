# The host saved blank names and reactions

- **Found by** a model holding a record against the promises.
- **Cause.** Only the personal server checked. The format cannot, since logs may hold such names already.
- **Fix.** Version 4 of the rules rejects them as `not_permitted`, a reason that every client knows. A host refuses a founding with a blank name.
- **Tests.** `a_name_or_reaction_that_shows_nothing_is_rejected_since_version_4`, and `founding::a_group_whose_name_shows_nothing_is_not_founded`.
- **Cost.** A group or a role that has a blank name must get another with its next change.
