# Testing after the speed work

Three models that wrote none of the code tested 96b02e85 on real processes. None saw a saved entry lost or renumbered. They had 14 finds, of which at least four came from fixes and speed work since 0.3.0.

| Part | What ran | Finds |
|---|---|---|
| Nodes and relays, with the record checked against every promise | 24 judged runs with 484 faults, 229,597 acknowledgments and 344,474 fresh reads. They had nine nodes, power cuts on slow disks, wrong clocks and six kinds of disaster. Also 67 rewinds on full disks. | 3 |
| Personal servers | 18 runs of a checker of the tester's own, with 18 restores; one judged run; 3,306 searches under writes; 64 private channels; 3,500 reports; full, slow and failing disks | 6 |
| The operator's tools | Seven judged runs with 353,340 events, of which three upgraded from 0.3.0; six runs of random operator's steps; 314 steps of the hosting page with 94 restores | 5 |

## Complaints that were explained

| Complaints | Cause |
|---|---|
| 7 of unread counts, 5 of missing reports, 3 of uncached texts | These are three of the finds. |
| 4 more of uncached texts | Probably the allowed wait of 1.5 s for an owner. They were not traced. |
| 9 of one attachment | Its uncached revision's device was revoked. The judge was corrected. |
| A banned reader was answered. | They asked for their own post, which is allowed. |
| 2 edits were not saved again after old images. | Probably they had no proof, since their server was being killed. The same steps passed three times without kills. |
| A revoked device saved a retraction. | The disaster had taken its revocation. |
| 45 of a replaced text on disk | The tester's checker forgot that attachments outlive a revision. |
| Some of searches | They came only in runs that began on 0.3.0, and match its known bug. |

## Leads

- With syncs of 1 s on all nodes, each passed its shards on every 4 s, and a newcomer had no fresh view in 60 s. With one such disk, a reboot of all nodes stopped writes for 57 s.
- With syncs of 1 s on a personal server, a post took 16 to 20 s to be saved.
- By reading, `revoked_at_host` takes any `Forbidden` for its own key's revocation.
- `join` does not copy `orders.json`, so a community server on a replacement machine starts without directives. No leak was seen.
- During a suspension, `flush` exits with 0 while a paired device lacks a record, and a seal says that it waits for a device that is online.
- One unread count was 7 where 8 was right.
- Nobody tried a shortage of descriptors or memory, relays' checks of access during a large role's arrears, `give-up`, or old relays in front of new nodes.
