# A server with the root key never confirmed a device that was set up from the phrase

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** After a restore, a desktop could neither read a private group nor post there, though the laptop with the root key was online.
- **Cause.** The laptop vouched only for the devices in its own list.
- **Fix.** The host lists the asker's other devices that have signed entries. The laptop adds those to the word that it keeps for all groups, [if it would know of their revocation](../whom-the-root-key-confirms.md).
- **Tests.** `a_server_with_the_root_key_confirms_a_device_that_was_set_up_from_the_phrase`, which replaces the story.
- **Cost.** After a loss, `getAttestations` reads the asker's row of devices.
- **Left.** A device that no surviving entry names still needs the phrase, and says so.
