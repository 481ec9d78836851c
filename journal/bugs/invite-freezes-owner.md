# An invite that waited for a seal held up all that followed it

**Found by** a model testing the seal (invite-freezes-owner). Two more cases came from models reading the outbox.

**How it showed.** The owner ended a seal and asked for an invite, which waits for an absent moderator. Her posts, the taking of a role and a change to
private then stayed pending. A ban stayed pending under a seal if its chain began with a retracted post. A change to private that was listed as
`lost` let later posts into a group that was still public.

**Cause.** The outbox knew one kind of wait for a seal, and let only moderation pass it. An earlier fix had given the rules a second kind. A
retracted post was taken to wait for nothing, though the host rejects it only in its turn. A `lost` edit left the order altogether.

**Fix.** The order has both kinds of wait, and takes them from the rules' own list. An edit that may pass is tried, and falls back in line if the host
tells it to wait too. A retracted post keeps the host's word that it waits. A `lost` change to private keeps its place, and holds back texts alone.

**Tests.** `order::sealed` in the client's tests, and `stranded::posts_wait_for_a_lost_change_to_private_…`.

**Cost.** Posts stay pending behind a `lost` change to private until it returns or is abandoned. A post can be saved before an earlier invite or role.
Live edits no longer stop being sent when one meets a seal.

**Wrong guess.** Giving all changes of channels one subject ordered them under slow mode too, which the random test of order refused.
