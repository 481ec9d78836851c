# A leader whose disk hung kept its shards while its peers had brief stalls

- **Found by:** a model testing the fix for [slow disks](slow-disks-pass-the-lead-around.md), which caused it.
- **How it showed:** The leader's disk hung for good, and each peer had a stall of 1.2 s every few seconds. Its groups saved nothing for over a minute.
- **Cause:** A write counted as only slow however long it took, so no peer that had lately stalled was better. The leader could also choose such a peer over a sound one, and then decline to hand over.
- **Fix:** A write of 8 s counts as hung. A peer that has lately stalled is the last choice among equally sound ones.
- **Test:** `a_leader_whose_disk_hangs_gives_up_though_the_others_stall_now_and_then`.
- **Cost:** Nodes whose every sync takes over 8 s pass the lead around again.
