# A housemate learnt a private group's id

- **Found by** a model testing leaks and erasure.
- **Showed as:** Someone who was banned in advance found the group in `group list`.
- **Cause:** Any entry that named a member of the server gave them a seat, though it came on another member's pass.
- **Fix:** An entry counts for a member only if they have to do with the group already, made the entry, or are let in by it.
- **Test:** `keeping::a_housemate_who_is_banned_in_advance_is_not_told_of_the_group`.
- **Cost:** None.
