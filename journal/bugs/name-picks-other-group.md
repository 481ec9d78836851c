# A name picked the wrong one of two groups

- **Found by** models testing leaks, and members' texts.
- **Showed as:** A private post went to a stranger's group that had been renamed (name-picks-other-group), and `retract-all NAME` erased the posts of a twin (retract-all-other-group).
- **Cause:** The exact spelling won among names that read the same, and a private group that one is out of had no name at all.
- **Fix:** A name that fits two groups picks neither. Each member's last sight of a name is stored. If a group that could be meant has no known name, only ids are taken (`views/naming.rs`).
- **Test:** `keeping::a_name_that_fits_two_groups_picks_neither_even_if_one_is_out_of_sight`.
- **Cost:** Some commands that took a name now need an id. A name costs one more read of the database.
- **Also:** Refusing every name while any past group is nameless was dropped, since it would last for ever on a newly paired device. So there, only `retract-all` counts such a group.
