# A rejected ban stopped no post behind it

- **Found by** a model fixing the order of edits. Models that reviewed the like rule for a change to private found the other ways round it.
- **It showed** with no fault. A moderator who had lost their role banned someone offline and then posted. The ban was rejected, and the post was saved for that member to read.
- **Cause.** Any verdict on a ban freed the edits behind it. The rule for a change to private also had gaps. A paired device's word was stored before the texts were stopped, and did not wait for
  the view. A text that was handed over later was checked only once the host was in reach, and only by its chain, so a carrier could have it first.
- **Fix.** One rule covers bans, removals and changes to private (`outbox/closing.rs`, `link/exposed.rs`). Such a rejection is put off, whoever brings it, until one transaction stores it and stops the texts behind it.
  So a device that has the verdict has no such text pending. A sync knows which verdicts the giver lacks, and an import which the file lacks, and both store the later texts as refused.
  A stopped post that a view then shows is listed as saved.
- **Which rejections count.** `no_change` (banned already), `no_such_member` (nobody to remove) and `abandoned` add no reader. Nor does any rejected ban in a group that the view shows as public, unless the member has
  a change to private that the view lacks. Every other reason stops the texts.
- **Tests:** e2e `offline::failed_closings`. No test crashes between the two writes, since there is now only one.
- **Cost.** Those posts must be sent again by hand, also if someone else had shut that member out meanwhile. A closing's rejection is shown one read of the database later. Plain posts pay three look-ups in empty maps.
- **Limits.** A post that another device wrote apart, and sent or gave to a carrier before it had the ban, cannot be called back. If the view then jumps over it, it stays listed as `refused`.
  With no host in reach, a [rejected change of About](rejected-about-stops-posts.md) still stops the posts.
