# Testing 0.3.0 again, and the first fixes after it

Six models that wrote none of the code tested on real processes: three on 0.3.0, and three on the fixes. None saw a saved entry lost or renumbered.

| What was tested | What ran | Finds |
|---|---|---|
| Nodes and relays of 0.3.0 | Seven judged loads with 307,485 events, under short descriptors and memory, power cuts, full and slow disks, splits and a recovery | 4, of which one [destroyed texts](bugs/outage-destroys-texts.md) |
| Its personal servers | Twelve fault runs with 6,396 posts, and a checker of the tester's own | 9, of which one was a leak |
| Its operator's tools | Five runs under faults, 14 restores of a following backup, ACME against pebble, and 2,500 accounts | 4 |
| Rounds of checkpoints, and the texts' fixes | About 40 power cuts on slow disks with 53,000 saved posts, two upgrades under load, and three judged loads | 3 that the fixes had caused, all fixed |
| Version 8 of the rules, and private logs | 420 random changes of access with 21,800 checks, and 20 restores | 2 leaks that no longer show, and older servers that cannot read a seal |
| The operator's guards, and directives | Single runs | [1 that a fix had caused](bugs/purge-under-wrong-group-sticks.md), now fixed |

The [known issues](../known-issues/README.md) have the finds that are open. No tester has tried the changes to restored personal servers, the search index, joins during a split, relays that follow the leads, or the fixes of these testers' own finds.

## Leads

- After one failed taking of a role, another device's first private post was rejected though its outbox listed the failure. It was seen twice.
- A lost removal of `hide` withheld a public group's returning posts, and the owner's repeat stayed pending.
- Two minutes after 2,500 accounts were restored, 1,354 were still catching up. A backup taken then gave no warning, and restoring it with the groups left 46 posts blank. [That is fixed](bugs/backup-while-catching-up.md).
- With syncs of 300 ms and `--lagging-log-mib=1`, a node kept fetching snapshots and was not ready in 90 s.
- In a run on an overloaded machine, the judge had five complaints of its rule C35 and one of R16. They were neither repeated nor explained.
- `browser::private` failed once under heavy load, and its output was lost.
- Two revisions ended as `dependency_rejected` after repeated restores, and one read got 403 in a run with a restore.
- `resend` of a ban left out its reason, and a ban's reason waits out a suspension.
- A folder in which 0.3.0 logged large private channels with different holders may still need over 4 GiB to open. One full command can still make several hundred thousand entries.
- On `hearth host`, members' own records pass the check of directives at about ten places, and not at one.
