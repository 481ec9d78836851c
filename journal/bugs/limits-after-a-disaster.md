# Why each limit after a disaster is left

[Guarantees](../../docs/guarantees.md#after-a-disaster) lists them. Models found them by testing and by reading. These are arguments, and none was proved by a tool.

Most have one cause. The host has the backup and what those who are back have brought. If two pasts leave it exactly that, it must treat them alike, and
only a synchronous copy off the site would tell them apart. It can wait for whoever knows, which the seal does for the few who can shut others out.

| Limit | Why it is left |
|---|---|
| Only an absent ordinary member knows of their leaving or revocation. | The past in which they stayed looks the same. Waiting for every member would seal any large group for ever. Any member who saw it in a private group [recalls it](restore-leaks-posts.md). |
| A stolen device of the owner's keeps its say, and can end a seal, if only a device that never wrote to the group knows of its revocation. | The host has never heard of that device there, so the past in which the thief's is the owner's only one looks the same. A revocation that [any group has](restore-forgets-revoked.md) now binds under a seal. Asking for the root key would stop `unseal`, but not the thief's report, which lets the seal go once the moderators are back. That was not built. |
| The earlier owner can end the seal while a hand-over is away. | Only they and the heir can prove it, and the past without it looks the same. If no owner could end a seal, an absent moderator would leave it to the operator alone. |
| A moderator whose ban is away can still ban, remove and hide. | The same. Holding all moderation would leave a sealed group open to a member who must be put out. Once anyone proves the ban, [they have no say](seal-heeds-the-shut-out.md). |
| Whoever could read at the backup can read what survived, and sees who posted when. | They had what survived already. Until someone proves that edit, the past without it looks the same, so only stopping every reader would stop them. Once the seal lists it as missing, the host could refuse them alone, and does not. That part can be fixed and was not tried: feeds, relays and shared personal servers each end a reader only at the entry that puts them out. No text is given meanwhile. |
| A post whose retraction is away. | See [restore-revives-text](restore-revives-text.md). Witnesses now bring it back. |
| An edit with no valid proof is decided anew. | The host cannot tell it from one that was never saved, and a [replaced key](replaced-key-attests.md) must admit nothing. [Claims](seal-ends-before-ban.md), also of [a revoked device's closings](revoked-ban-lost.md), and [their order](unproven-undo-overtakes.md) keep that from leaking. |
| A server with no host saw its verdict only in a peer's log. | It has a proof only if the peer holds a receipt, since the host attests to the author or the carrier. The author asks the peer for one, and the host as soon as it can. If neither has answered before the loss, the only thing that the host signed is the frame. Taking that as a proof is possible and was not tried: the author would have to keep the frame's other entries, which can be another's, and the rules would need a second kind of proof. The edit is still sent again, as a new one. |
| A seal needs a waiver if a door with no proof shut after a newcomer got a role. | See [seal-ends-before-ban](seal-ends-before-ban.md). Admitting whomever a waiting edit names would let any awaited moderator bring a stranger into a private group. |
| A returning clearing is void after 1,000 later reactions. | An entry has a bounded size, and must list what it [spares](returning-wipes-later.md). One edit makes one entry, so the only other choice is to clear later reactions too, which undoes more saved edits. The moderator can clear again. |
| Two channels or roles can have one name. | A name may be taken only until a renaming returns, so rejecting or renaming the later one would change a saved edit. A new one waits for the seal, so this takes an absent or waived maker. |
| A returning ban can put out the present owner while the hand-over before it is away. | The host has one saved edit of two, and must either put out an owner or let in someone whom it knows to be banned. It keeps the ban, and all is right once the hand-over returns. A new hand-over waits for the seal. |
| A member who has used a trial restore stops that group on the real host. | See [drill-orders](drill-orders.md). |
