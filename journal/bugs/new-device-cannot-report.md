# A new device told its member that they were not in the group

- **Found by:** a model testing the clients on real processes.
- **How it showed:** On a device that had never read the group, `report` was refused with "Only the members of this group can report its posts".
- **Cause:** An unknown standing was taken for a stranger's.
- **Fix:** The server asks the host first. If it cannot find out, the report is queued and the host decides.
- **Test:** `a_device_that_has_not_read_the_group_can_report`, which failed before.
- **Cost:** Such a report waits up to three seconds for the host.
