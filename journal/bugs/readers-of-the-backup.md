# Whoever could read at the backup read until their ban was back

**Found by** a model reading the project's own list of limits after a disaster.

**How it showed.** A banned member read the surviving posts while all who knew of the ban were away. In the same gap, an unpaired device gave back a text whose retraction was lost, and a newcomer read it.

**Cause.** A seal withheld only the texts of lost posts.

**Fix.** A shard that may have lost entries gives readers no text until the group's seal has gone, or the operator has ended it. It still takes texts from their owners meanwhile.
A personal server does not fill a sealed group's posts in from its own records, for its readers or its peers.

**Tests.** `a_member_whose_ban_only_the_absent_owner_knows_of_is_given_no_text` and `a_newcomer_is_shown_no_text_while_all_who_could_bring_its_retraction_back_are_away` both failed before.
Three set-ups in other tests read under a seal, and now have the operator end it first. The checker takes `withheld` as a true reason for a surviving post in that time.

**Cost.** After a restore a group is blank until its owner and moderators are back, or the operator runs `unseal`. A shard that has ever lost entries reads one more row for each reply or frame.

**What failed.** [The first attempt](../experiments/losses/no-texts-in-doubt.patch) had the host ask no owner for a text. An author's `flush` could then not end while the group's owner was away.
We next withheld texts from their own authors too. Four tests of `account recover` then failed, since that exits with 4 while any text is withheld. So a member can still fetch their own.

**Left.** A text whose retraction no witness brings back shows once the seal has ended. The host then holds just what it would if the post had never been retracted. `nor_once_the_operator_has_stopped_waiting_for_them` is expected to fail.

A banned member still saw the members and who posted when, until [a later fix](lost-ban-still-reads.md). A post whose retraction is away shows without its text.
[A patch](../experiments/losses/no-readers-in-doubt.patch) refuses every reader of a private group while it is sealed. With it, 5 of the 21 end-to-end tests of seals failed.
In three a member got no fresh read, in one a member could not see whom the seal awaited, and in one a leaver was never told that they were out. Members must see the seal to know that their report is wanted, so it is not in.
Nor could it cover a public group that had turned private, unless every public group went dark too.
