# A reboot beside a completely full disk stopped every shard

- **Found by** a model testing the core.
- **How it showed.** One disk of three had no room at all, and another node rebooted, or all did. No shard had a leader until that disk was freed, and nothing said why.
- **Cause.** [The survey](reboot-beside-another-fault.md) let off a node whose disk hangs, but not one whose disk refuses. That node held its claim back for a write that never came. If it had rebooted too, it was silent until its new run was stored.
- **Fix.** A node that cannot write, for either reason, claims what it has synced and casts no vote. After a reboot it speaks as a guest, whose run no peer remembers, until that is stored.
- **Test.** `reboots_beside_a_disk_that_takes_no_write_at_all_stop_writes_only_for_a_while`. The earlier test had left 20 KB free, in which the votes fitted.
- **Cost.** None.
