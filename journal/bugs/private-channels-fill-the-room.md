# Thirteen empty private channels stopped a member who had signed up from posting

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** She was given a role with 13 private channels. Every post of hers was then refused for lack of room, also after the role was taken again.
- **Cause.** The disk counted each private log as one more group of 16 MiB, while the code that opens them took them to be free.
- **Fix.** A group counts once. Its private logs never count against writing or against other groups. In groups that the operator has not opened, a member can read one for each 16 MiB of room, so that founding channels is no way around the limit.
- **Test.** `home::private_logs::private_logs_take_no_room_from_writing_or_from_other_groups`.
- **Cost.** Someone who fills all those views can take twice their room.
