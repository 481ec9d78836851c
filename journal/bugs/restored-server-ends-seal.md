# A restored server ended a seal without the bans that it had forgotten

- **Found by:** a model that tested personal servers.
- **How it showed:** The host and the owner's server were both restored from the last night's backups. The seal ended at once, and a member who was banned that day read the private group. By the code, the server also vouched for a device that was revoked that day.
- **Cause:** A report says that a device has sent all that it ever signed. A restored server said so too.
- **Fix:** See [what a restored server may say](../restored-servers.md).
- **Tests:** the last three in `e2e/restored_homes.rs`.
- **Cost:** After a restore of both, each owner and moderator runs `hearth group confirm` for each sealed group, and each paired device needs that once.
