# A former holder could not retract a private post from another device

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** With the host in reach, `retract` was refused, since the group had "no post". Offline it was queued for the group's own log, was rejected or took nothing down, and was never repeated.
- **Cause.** A private log refuses `getVerdicts` to someone who is out, and that refusal was taken for an absence. A guess that was rejected was called sound, and one that missed was followed up only in logs that the server knew.
- **Fix.** One search serves reads, writes and guesses (`views/seeking.rs`). It goes through all of a group's logs, and where the member may not read, through the host's list of their own posts. Every guess with a verdict is checked, unless its key was revoked or it was abandoned. With no `--group`, a member who has one group can queue a guess too.
- **Test.** `private_logs::a_former_holder_retracts_another_devices_private_posts_online_and_offline`.
- **Cost.** A guess whose post is nowhere lists all the host's groups before it is given up.
