# Open: a device's pending limit outranks the lifting that its sibling saved

**Found by** the random test of disasters (seed 51154).

**How it showed.** A phone with no host made a channel read-only, and gave that edit to its member's laptop. The laptop delivered it and lifted the limit. After a restore the phone was back first,
and the channel ended read-only, though the laptop brought both proofs.

**Cause.** The phone never heard the verdict, so its copy passed the seal as a new edit. Against a new edit the stricter prevails, and the lifting returned void.

**Fix.** None. These were worked through, and none was written:

- Holding the edit until the member's other devices have reported, on the device or at the host. The last of those reports can end the seal, and the edit would then race an earlier
  loosening that has no proof, [as edits once did](unproven-undo-overtakes.md). That fails open, where this bug fails closed. If each device reported only after sending its own, two would wait for each other.
- Signing the lifting again. It could lift a later limit, [as an unban did](revoked-ban-returns-without-unban.md).
- Having the host rank an edit anew when its proof comes after it was saved as new. That would be right, and takes a new version of the rules and new evidence for audits.

**Test.** The story `own-device-outranks-lifting`, among the known issues. The random test's check is unchanged for this case, so a seed that meets it still fails.
