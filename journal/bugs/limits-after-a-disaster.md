# Why each limit after a disaster is left

[Guarantees](../../docs/guarantees.md#after-a-disaster) lists them. Models found them by testing and by reading. These are arguments, and none was proved by a tool.

Most have one cause. The host has the backup and what those who are back have brought. If two pasts leave it exactly that, it must treat them alike, and
only a synchronous copy off the site would tell them apart. It can wait for whoever knows, which the seal does for the few who can shut others out.

| Limit | Why it is left |
|---|---|
| Only an absent ordinary member knows of their leaving or revocation. | The past in which they stayed looks the same. Waiting for every member would seal any large group for ever. Any member who saw it in a private group [recalls it](restore-leaks-posts.md). A revoked device is now [kept out](../vouching.md). That does not stop a leaver, who has their own root key. |
| A stolen device of the owner's could end a seal, if only a device that never wrote to the group knew of its revocation. | This is [fixed](stolen-device-ends-seal.md). We had wrongly argued that it could not be. Take a past in which the owner paired a second device after the backup and revoked the first, and one in which neither happened. While the second device is away, the host and everyone who is back hold the same bytes in both, and the first device can send the same. In the second past its report must let the seal go, or no seal would ever end by itself. So it does in the first. Announcing devices at pairing fails since that is lost too, and asking for the root key stops `unseal` but not the report. A revocation that [any group has](restore-forgets-revoked.md) binds under a seal. |
| The earlier owner could end the seal while a hand-over was away. | This is [fixed](earlier-owner-ends-seal.md), and [witnesses](hand-over-is-kept-back.md) now bring the hand-over back. |
| A moderator whose ban was away could still ban, remove and hide. | This is [fixed](dismissed-moderator-moderates.md). |
| Whoever could read at the backup sees who posted when. | In a private group this is [fixed](lost-ban-still-reads.md). In any other they [get no texts](readers-of-the-backup.md). Until someone proves that edit, the past without it looks the same, so only stopping every reader would stop them. Once a private group's seal lists it, [they are refused](listed-ban-still-reads.md). So are strangers, once it [lists a change to private](listed-privacy-still-public.md). No lost text is given meanwhile. |
| A post whose retraction is away. | A paired device now [withholds the text](paired-device-revives-text.md). Any other holder of a copy cannot ask the retracting device, and only a [witness](restore-revives-text.md) can tell the host. |
| An edit with no valid proof is decided anew. | Waiting for a proof would leave a new offline edit without a verdict, rejecting it would lose a saved one, and the operator knows no more than the host. The host cannot tell it from one that was never saved, and a [replaced key](replaced-key-attests.md) must admit nothing. [Claims](seal-ends-before-ban.md), also of [a revoked device's closings](revoked-ban-lost.md), and [their order](unproven-undo-overtakes.md) keep that from leaking. A revoked device's retraction is signed again, which was [tried and undone](../ranking.md#what-was-tried-before) for its unban, a [carrier waits for the author](carried-limit-outranks-lifting.md), and a peer's log [settles nothing](saved-with-no-proof.md). |
| A pin that returns late can change its list's order. | This is [fixed](returning-pins-change-order.md). |
| After a seal is ended early, new posts can reach someone whom an absent moderator had banned. | No fix is possible. While that moderator and all who saw the ban are away, the past without it looks the same. The default is to wait, so this takes the owner's or the operator's own command. |
| A returning clearing is void after [65,536](clearing-is-void-after-many-reactions.md) later reactions. | An entry has a bounded size, and must list what it [spares](returning-wipes-later.md). One edit makes one entry, so the only other choice is to clear later reactions too, which undoes more saved edits. The moderator can clear again. |
| Two channels or roles can have one name. | A name may be taken only until a renaming returns, so rejecting or renaming the later one would change a saved edit. A new one waits for the seal, so this takes an absent or waived maker. A command used to take such a name for the first of the two, and now refuses it: `a_name_that_two_channels_have_means_neither`. |
| A returning ban can put out the present owner while the hand-over before it is away. | The host has one saved edit of two, and must either put out an owner or let in someone whom it knows to be banned. It keeps the ban, and all is right once the hand-over returns. A new hand-over waits for the seal. |
| A member who has used a trial restore stops that group on the real host. | See [drill-orders](drill-orders.md). |
