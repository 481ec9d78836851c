# Checking the promises from outside

Measured on a shared 32-core Intel Xeon VM, in dev builds, beside compiles (load average 50
to 160). Times are single runs and are upper bounds.

## The problem

A rejection takes no number, so the log does not say where it was decided. Clients' clocks disagree. A
history can have 50 million edits. And a checker that shares code with the rules repeats their mistakes.

## Choices

**The model lists objections; it does not pick a reason.** A second `decide` would have had to copy the
product's order of checks, which no promise mentions. A saved edit must have no objection, and a rejection
must give one of them. The price: a true but unhelpful reason passes.

**A rejection gets a window, not a search.** It was decided after the last entry acknowledged before it
was sent, and before the first entry sent after it was answered. Its reason must be true somewhere in
between. Groups have a total order already, so one pass does it, and no linearizability search is needed.

**Readers send digests.** A reader's trail is a few ranges, each with the sum of its entries' hashes, so
5,000 readers cost the history almost nothing.

**Edits stay on disk.** Three million edits in one group, which is the worst case, since a group is checked
by one thread:

| History | Disk | Memory | Time |
|---|---|---|---|
| Plain records, one read for each edit | 299 B an edit | 153 B an edit | 26 s |
| Compressed blocks, a 256 MB cache, logs read in parallel (kept) | 84 B an edit | 243 B an edit, cache included | 21 s |

That history had one author and one channel, so real ones compress less. Memory still grows with the
largest group: by these figures 50 million entries in one group need 7 to 8 GB and about six minutes. That
size was not run here.

**Faults come from outside the server,** which has no switch that injects one. The stories use signals, a proxy that passes nothing, ext4 on a loop device for power cuts and full disks, and a
preloaded library for stalled or failed syncs. So they run on Linux only, and those with a loop device print `SKIPPED` without root.

## The model against the rules

The model was written from the design's tables and the doc comments on `Action` and `Reason`, before
reading `decide`. On random edits the two disagreed in about ten ways. None was a wrong number, effect or
order. One was a bug: a moderator of rank 0 could ban a stranger but not lift the ban, and roles now have
rank 1 or more. The rest were cases that the design leaves open, such as a bad invitation to an open group,
or moving the pin of a retracted post. There the model was changed to follow the product, so on those
cases it is a regression test and no independent witness. After that, 1,500 seeds of 400 edits agreed.

## Planted bugs

Each was put into a copy of the product, and one or two stories were run with three replicas.

| Bug | Story | How it failed |
|---|---|---|
| The write-ahead log is not synced | Power fails everywhere | Writes never resumed |
| An old disk goes unnoticed | Old copy; rolled back in place | An edit was saved with no true majority |
| A node always says fresh | Frozen leader; no majority | A retracted post was shown as fresh; a read did not say stale |
| A reader stays fresh for 25 s | Slow link; silent link | `Freshness`, 72 times; the view did not say stale |
| The duplicate check is skipped | Dead leader | The retry got number 152, not 134 |
| Some retractions leave no mark | Dead leader | `RetractionWorks`, 88 times |
| Log blocks' checksums are ignored | A bit flips in each kind of file | **Missed at first.** Inspections did not verify evidence or compare whole entries, and a later rebuild hid the damage. They do now, and it is caught. |

## What the stories found

- With the tables' `version` file missing, a node exited at every start instead of rebuilding.
- With a bit flipped in a sorted table, a node started and voted, and exited two minutes later, when a peer
  asked it for a snapshot. The small stories could not find this: their state never leaves the key-value
  store's journal, which takes some 400,000 edits. After the fix the node met that damage within a second
  of starting and rebuilt itself. That run was stopped during its second damage, for lack of time.
- A node with an empty disk and no majority answered `unknown_group`, which a client does not leave a node
  for. It now answers `no_majority`.

No story has found a lost, renumbered or revived entry.

## Changes to tests, checked independently

By reading the history. No commit changed a seed, raised a deadline or relaxed a workload's limit in the fault
stories, the simulator or the checker. `simulator.md`, `shards.md` and `overload.md` have notes of their own.

| Commit | Change | Verdict |
|---|---|---|
| `aff4b9d` | Only a shard's holders must vote | The test was wrong: every node follows the catalog, and only its holders vote. It is also stricter, since a holder with no replica now fails. |
| `58c6936` | The cache test waits for its node to be ready | The test was wrong, as another node could serve the call. Same assertions. |
| `86218b5` | A damaged export may send sound chunks first | As strict: it must still end as damaged. |
| `2ecd648` | The model follows the product in open cases | Some objections were dropped; see above. |
| `e1e5a55` | Only 200 of a storm's servers build full views | The schema allows it. Fewer views are checked. |
| `5635fe1` | The tests of lost disks accept any retry, not only `no_majority` | **Weaker, with no reason given.** It would pass the `unknown_group` answer that the stories later found to be a bug. |

Later changes:

| Commit | Change | Verdict |
|---|---|---|
| `faca858` | Tests wait until SIGSTOP has stopped every thread | The test was wrong: its fault was not yet in force. Same assertions. |
| `2e20dd9` | The outside checker judges a private feed frame by frame | As strict. A member who has rejoined may read the whole log. |
| `8e1ba65` | It lets a lagging server serve what was public | **Too loose.** It excused every server for ever, fresh replies too. See below. |
| `4992fd6` | A reader is owed a body only until the host has outdated it | Sound. From then on no server may give out that version. |
| `7311874`, `040a106` | Private groups' ids are cut short; a device may carry a revocation | Stricter. |

## The outside checker

**A group that turns private.** A cut-off node cannot know of it, and goes on serving anyone, with no bound in time. The design says that nothing
private is served on a stale list of members. That holds for all that was written after the change, which the node lacks. To withhold the rest,
public groups would have to stop being readable without a majority, against the fifth promise. So the protocol states it, and the checker excuses
only stale replies and feeds, up to that entry. At the end of a run it turns a group private, and asks every server as a stranger.

| What it found | How |
|---|---|
| A restarted node gave out a body whose retraction it had passed on | By chance, on seed 855963. The fault `restart-alone` now shows it within 20 s on `b5f412b`. |
| `getBodies` gave a post that was saved after the caller's right had ended | Once the privacy check judged a reply by its newest body, and not by its stated number. Access was not judged again after the wait for owners. |
| After a new epoch, a personal server showed edits as saved that the host did not have | Once by chance, in a long run; then in six runs of six, once the personal servers synced during the disaster. A greeting reopened the edits while the view was still in the old epoch, so a peer's old receipt settled them again. |
| A node that had just restarted fed a retracted body again | In two of three long runs. It took the frame from a peer that lagged and had not restarted. |
| Three reasons stood in the table of actions; `#seen` and new epochs were described wrongly or not at all | By writing a client for them. |

Three bugs were planted around the product, to try the new checks: a personal server's folder was rolled back, retractions were not sent again after
a restore, and a backup was taken for later than it was. Each broke the right check.

**The last runs,** of `checker/run.sh long`, four to six at a time on one 32-core VM. All are of release builds of `f706b2b`, which has every fix above. The first
four had thin link-time optimisation. An earlier seed gives the earlier faults in the same order, as far as the shorter run goes.

| Seed | Seconds | Replicas, spares | Disaster | Edits saved before it | Result |
|---|---|---|---|---|---|
| 244498, which had failed | 200 | 5, 0 | | 34,192 | Held |
| 44915, which had failed | 200 | 3, 0 | `recover` | 17,027 | Held |
| 716431 | 200 | 3, 2 | `images` | 36,007 | Held |
| 601399 | 200 | 5, 2 | `restore` | 33,044 | Held |
| 855963, which had failed; without `restart-alone` | 240 | 3, 0 | | 41,216 | Held |
| 612212 | 170 | 5, 0 | `recover` | 24,328 | Held |
| 900359 | 200 | 5, 1 | | 32,021 | Held |
| 604930 | 170 | 3, 1 | `images` | 30,169 | Held |
| 785946 | 170 | 3, 0 | `restore` | | Not judged. Its members closed every channel, and the checker crashed. That is mended, and was not run again. |

Two sharper runs test the last two fixes. A seed does not fix the timing, so these say more than the repeated seeds do.

| `long` with | At `f401725` | At `f706b2b` |
|---|---|---|
| `--seconds 12 --fault restart --rate 20 --shards 4 --disaster recover` | 6 of 6 failed | 4 of 4 held, as did one with each other disaster |
| `--seconds 70 --replicas 5 --fault old-copy-witness --fault wipe-witness` | 1 of 2 failed | 4 of 4 held |

The checker's own faults were [dropped runs](separate-machines.md#the-outside-checker-on-separate-machines), and proxies that shared a thread with the
clients. On a busy machine their retries slowed the nodes' links to seconds, so that a cluster never recovered.

## Texts and order, from outside

The outside checker searched the disks only for texts that should be gone, so it passed a host that lost them. It now also looks for those that should be there.

- **When to look.** The last reading asks every server for every body, and a node then asks the owner, which mends what the check is to find. So the search comes before that, and before runs are sent again.
- **How many copies.** The promise to an owner is a majority, and the manual promises every replica. We check every replica, because a majority would have passed 981eb36: in two runs of about 30 s,
  336 of 906 and 56 of 1,021 live texts were on two of its three replicas, and none that lacked an excuse was on fewer. This load has few long texts and no burst.
- **What is excused.** Half of the members can never be asked. A crash excuses their text only if no replica has it, and only within a minute of its verdict. In a run with 21 faults, that excused 8 of 6,844 texts.
  Hiding a post erases it too, so a post that is shown again while its owner is away is a second case (28 there), and a disaster is a third.
- **The protocol's pages lacked a step.** They said that a hiding ends the debt, and not that the owner should call again once the post is shown. With the real personal server the text did come back.

Against 981eb36, the check of `behind` and of copies failed 70 times in 690, so the load does race them.

| What the first long runs met | Cause |
|---|---|
| With five nodes, a drain did not end within 90 s of the last fault (seed 81002, `move-flap`) | The product's: a shard's lender was not released. We first blamed the balancing, whose late moves were the last lines in the log. The checker now logs each node's status. |
| `recover` refused for 90 s | The checker's. It had made a token that it never used, and the command now rightly asks about that node. |
| In another load, after a restore, 417 reads lacked 51 texts whose owners counted as connected | That load's. Those owners had an edit that waited for a lost one, and dialled again several times a second. Once they stayed connected, a run with `recover` lacked none. |

## Polls, `#paid`, crowds and guests, from outside

The long run reached few of these paths under faults. It never polled or set `owes`, its only crowd came between faults, and its personal servers had peers, so none set a group aside.
Each is now part of the load, written from the protocol's pages. A `#paid` takes away the excuse of a crash, even if the owner is away. Backlog in piles and views in parts needed no new load, though neither is driven to its limits.

These are debug builds, three to six runs at a time beside compiles. A round is one time that the personal server set its group aside.

| Build | Seed | Replicas, spares | Faults | Edits saved | Rounds | Result |
|---|---|---|---|---|---|---|
| `2bb689d8` | 140101 | 3, 0 | 8 | 17,893 | 5 | Held |
| `2bb689d8` | 140102 | 5, 1 | 14 | 34,057 | 7 | Held |
| `2bb689d8` | 140103 | 3, 1 | 23, and a restore | 32,502 | 9 | `privacy` failed once, by a wrong check |
| `dd742b85` | 151506 | 3, 0 | 21 of `kill`, `restart` and `pause` | 19,543 | 5 | Held, and the relays kept all 28 clients that were watched |
| `dd742b85` | 151205 | 3, 2 | 17 | | 2 | A busy group was not set aside. The run ended there, and its history was not judged. |
| `dd742b85` | 151204 | 3, 0 | 37 | 52,442 | 15 | Held |
| `816335c8` | 151907 | 3, 0 | 15 | 27,930 | 7 | Held |
| `816335c8` | 151908 | 5, 0 | 16 | 23,472 | 6 | Held |

At `dd742b85`, `aftermath` held on seeds 152001 to 152030, and `lasting` on its five faults. Its `pause` takes 25.4 s, as it did at `f656bfe5`.
The first three seeds were run twice, since the checker at first read a channel that its group did not have.

Seeds 154211 to 154214 were run shortly before `8c857b4a`, with 31 faults in all. Three held. In the last, a cut-off node told a revoked key `Forbidden` for a group that had just turned public.
A stale replica now refuses only as `Unavailable`.

**Seed 140103.** A former member warmed their own file, and their request to join again was saved during that call. The reply stated that entry's number and had no bytes. The check knew a leaver's offer only by
a standing that was known before the call. It now also takes one that changed meanwhile, if the member had already gone. The kept history then held. The protocol's page named the wrong entry too.

**Seed 151205** is open. The server had been restarted, and then held 139 long texts of a flood that came during `flap`. A restart forgets that a group was busy, and only the bytes of live frames
count towards that. A text that is fetched does not, nor does a frame that catches up. The logs do not show which of those two it was. The check is unchanged, but the run now goes on after it fails.

## Signed summaries, rests, zones, proof keys and the early greeting, from outside

The checker asked for none of these five, though its personal servers may use some. A patch, which was written from the manual and is now part of the checker, made a *wider* one:

- Three more readers call `getSummary`, with and without a right. It checks the signature, `asked`, the range, `channels` and the exact witnesses of each `lot`.
- Polls let most feeds rest. Such a feed must have the head that was listed three answers and three seconds ago.
- Nodes are in three zones. One zone is killed or paused until every group has saved a new edit.
- `aftermath` replaces the signing key after each disaster, before the stopped servers return.

These are debug builds, up to seven runs at a time beside compiles. Every run has a chain of two relays.

| Build | Checker | Seed | Replicas, spares | Faults | Edits saved | Result |
|---|---|---|---|---|---|---|
| `d2eff987` | Plain | 181001 | 3, 0 | 24 | 36,578 | Held |
| `d2eff987` | Plain | 181002 | 5, 1 | 18 | 32,998 | Held |
| `d2eff987` | Plain | 181003 | 3, 1 | 19, and a restore | 26,284 | `freshness` failed 155 times and `no-majority-no-writes` 457, since a fault ended early. The new epoch held. |
| `d2eff987` | Plain | 181006 | 3, 0 | 9, and a restore | 13,593 | Held |
| `d2eff987` | Wider | 181004 | 3, 0 | 21 | 33,907 | `views` failed for the counts of 35 of 1,355 signed summaries. |
| `d2eff987` | Wider | 181005 | 3, 9 | 18, of twelve kinds | 19,866 | The same, for 1 of 920 |
| `ffe3eafc` | Plain | 183701 | 3, 0 | 22 | 39,698 | Held |
| `ffe3eafc` | Plain | 183702 | 3, 1 | 12, and a restore | 34,616 | Held |
| `ffe3eafc` | Plain | 183703 | 5, 1 | 13 | 33,183 | Held |
| `ffe3eafc` | Plain | 183704 | 5, 0 | 9, and a recovery | 29,325 | Held |
| `ffe3eafc` | Wider | 183705 | 3, 0 | 12 | | `recovery` failed, by a wrong fault. The run ended there, and its history was not judged. |
| `ffe3eafc` | Wider | 183706 | 3, 9 | 3 | 21,630 | `views` failed for the counts of 1 of 226 signed summaries. |
| `ffe3eafc` | Wider | 184701 | 3, 9 | 7, all of zones | 6,062 | Held |

At `d2eff987`, `aftermath` held on seeds 181101 to 181130, and with a replaced key on 181201 to 181220. `lasting` held on its five faults. Without a zone, every group saved an edit within 1.5 s, in six tries.
[A separate client](experiments/outside/greeting.py) took 2,807 greetings by `hearth-direct` from three idle nodes, which were killed 11 times. Each came before the client's second flight, was signed, and named its first flight.

At `ffe3eafc`, most runs had a load average of about 200. `aftermath` held on 183801 to 183860, and with a replaced key on 183901 to 183940. `lasting` held, and so did 4,203 greetings through 18 kills.
Without a zone, every group saved an edit within 1.1 s, in seven tries.

**Seed 181003.** Three of four nodes were paused, and gave fresh replies and verdicts in the last 0.19 s of that outage. Their logs resume within 2 ms of one another, 0.25 s before the checker woke them.
The shell that had started the run in the background ended in that second. A stopped child of another such shell got SIGCONT when it ended, too. So the nodes did have a majority.
Later runs were started with `setsid`. The checker did not then notice that someone else has woken a node.

**Seeds 181004, 181005 and 183706.** Each of those summaries was full, and ended early. Its counts were exactly the log's at its head, while the check expects those at its `last`. The protocol says only "by now".
By the code, a log of over 16,384 entries can give the counts of an entry between the two, which the summary does not name. The client keeps the highest count that it has had, so it shows nothing wrong. The check is unchanged.

**Seed 183705.** The patch gives a node its zone by its number, so a replacement joined node 1's zone. Killing that zone took two of three nodes, and `no_majority` was the right answer.
A replacement now takes the zone of the node that it replaces.

Void proofs, the new key of `remove` and a relay that lies in a summary have since got [stories](../known-issues/stories/kept). **Not checked from outside at that time:** which proofs `--exposed` and `--disks` void, that no disk holds a proof key, the key's replacement by `remove`, `cluster found`, the parting of hot shards,
a relay that lies in a summary, how often a personal server asks for a signed one, that a resting feed gets nothing between polls, and who answers over TLS at a relay.

## The check of release 0.2.0

A tester who wrote none of the product compared the brief, the README and the manual with what the outside checker covered. [Its page](../checker/README.md#what-is-promised-and-what-checks-it) has the result.
These were the gaps, and each was filled from the protocol's pages.

| The checker lacked | What it does now | What it caught when bent |
|---|---|---|
| Guards and unchained edits | It sends both, and guards that a carrier has made up. The model decides guarded texts. | A post that passes its guard, or is saved behind a failed ban or change to private |
| Signed summaries, witnesses and rests | The patch above | A changed summary, another's summary, a missing witness, a false change of channels, and a feed that rests for ever |
| Compact frames, which real readers take | Half of its readers rebuild them, and all checks of frames apply. | A changed row |
| Many clients of one relay | In `storm`, 300 return with backlog. All connections use the same tokens, so an answer for another client is a wrong verdict. | A `#paid` or `#want` that goes to another client |
| Overload | `flood` goes past a connection's limit while a node or relay fails. A run with it gets 8,000 to 57,000 answers of `busy`, where one without gets almost none. | A lone retraction that is told `busy` |
| Zones | A whole zone is killed or paused. | A zone with two of three replicas |
| Real personal servers in a private group | In half of the seeds their group is private, and one more member is removed again and again while their server reads and syncs. | With the group made public, `privacy` failed in 372 of 372 looks. That was one run, and is no standing test. |
| TLS | `--tls` | Nothing new is checked. |
| What a former member may fetch | They ask for their groups, versions and files, and for hidden and others' files. | It has no bent case, but also requires the one file that they may have. |

The decoder of compact frames passed the test vectors at its first try, and the signed conditions were accepted at theirs. So those pages are enough to write a client.
The new bent histories took the checker's tests from 172 to 220 s in CI. Each is now judged only until the expected promise breaks.

### Before the last changes

These runs shared 32 cores with builds. Each had 5 to 70 s of faults, but for the first two that are void.
The builds are 727d882f, 75367190 and about a3a11ffe, in that order.

| Seeds | Held | Failed |
|---|---|---|
| 240002, 240011 to 240018, 240022 | 7 of 10 | 240002, 240011 and 240018 for a full summary's counts, which 0eb62b55 fixed. 240011 also for a busy group. |
| 240031 to 240039 | 7 of 9 | 240031 and 240032 for a busy group |
| 240040, 240042 to 240045 | 3 of 5 | 240044 and 240045 for a busy group |
| `aftermath` 241001 to 241005, 241010, 241015 and 241101 to 241130 | 34 of 37 | 241115, 241117 and 241118 are void. |

**A busy group was not set aside,** as in seed 151205. We first blamed frames that catch up after a broken connection, but a story of that passed. The cause was texts that are fetched, because they reached the host
after their entries, as they do on a starved machine. Those did not count towards a group's bytes, so [a story](experiments/outside/aside.py) took 29 MB and never set its group aside. It passes since 7ea2810c.

**Void runs.** A measurement that needed the whole machine stopped all other processes, for up to 134 s at a time. That used up the deadlines of the three seeds above, of a purge in 240031, 240032 and 240045, and of 240003 and 240006.
The last also showed a flaw in the checker, which could leave the owner offline while it waited for their removal of a member. A run now ends, and says why, if something else wakes a node that it has paused.

### The stories of faults

The project is given 245 stories on real processes, each of which once showed a bug. At 727d882f, 239 passed. The other six are here, with two that a later rule changed.

| Story | Why it does not pass | What stands in its place | Is that as strict? |
|---|---|---|---|
| `backup-overwritten` | A copied folder no longer resumes by itself. | `it_keeps_its_posts_when_the_cluster_comes_back_from_old_disks_and_overtakes_it` | Yes |
| `old-disk-after-recover` | Its group is now sealed. | `disks_from_before_a_recovery_are_never_spliced_into_the_new_log` | In what it asserts, but it is simulated. The story passes with `cluster unseal --all` added. |
| `huge-page-stops-snapshots` | A page of reactions now has a limit. | `a_reactors_page_has_a_bounded_number_of_rows` | **No,** since it sends no snapshot of a full page. The story passes once it accepts the rejections. |
| `view-token-opens-more` | `/cluster` is open on loopback, as the changelog says. | `the_view_token_opens_only_the_page_the_status_and_the_metrics` | Yes, but for that |
| `relay-ports` | It was not run, since it changes a kernel setting. | [A count of the relay's links](experiments/outside/relay-links.py), which were 2 for 150 writers | Yes, but it was run by hand. |
| `log-disk-full` | It can restart a killed node whose threads still hold the folder's lock. With a quicker look, that refused 12 of 20 starts. | The same steps, once all threads have gone: 20 of 20 passed. | Yes, by hand |
| `old-key-ban-rejected`, `recover-leaves-placements` | `restore` and `remove` now ask whether a thief has a replaced key. | The same stories, with `HEARTH_REPLACED_KEYS=safe` | Yes |

### The promises

Against the promises of 56c5a26, the shorter manual had dropped none about losses, leaks or wrong answers. Seven had become weaker with no word in the changelog: L16, C43, Y2, Y12, O8, O38 and A32. It now names them.
Fifteen more had lost a figure or a detail, and ce6fea98 put such details back.

### The final code

These are of a release build of 0b457b4e. They ran side by side, at a load average of about 100 to 280 on 32 cores, and for the first minute on as few as 12 of those. None showed a loss, a leak or a wrong answer.

| What | Result |
|---|---|
| `aftermath` 242001 to 242200 | 199 held. 242038 failed. |
| `long` 243001 to 243014 and 243101 to 243103, with 120 s of faults each | 16 held, of which 8 had a disaster and 9 had TLS. 243006 failed. |
| `lasting` | It held on its five faults. |
| 244 stories | 236 passed, two of them with the answer about replaced keys. |

**Seed 242038** is an open bug. A member's old device joined a group three seconds before it was revoked, and the new device never learned of that group. After the recovery, the seal came to await the new device.
That was online, and had no reason to report, so the seal lasted until the operator ended it.

**Seed 243006** was the checker's fault, as far as its history shows. In a `storm` over TLS, its 300 clients gave up each handshake after 2 s and dialled again, and its one thread never caught up: starting a process took it up to 2.7 s,
against 0.01 s before. The run ended there, and was not judged. Those clients now wait 30 s, as the host may make them. No check or deadline changed, and seeds 243101 to 243103 have the same flags.

Of the eight stories that did not pass, five are in the table above, for the same reasons. We did not run a failed story again to change its result, only to find its cause.

| Story | What it showed | Cause |
|---|---|---|
| `recover-needs-removed-node` | `recover` refused. | `remove` now replaces the key, so this too needs the answer about a thief. It passes with that. |
| `stranded-freeze` | `status` waited 1.7 s, where about 1.4 s was allowed. | Giving up 15,000 replies holds the server for 0.3 to 0.4 s of processor time, which a busy machine stretches. At 727d882f it was 0.5 s, and the waits were 1.5 and 1.6 s. |
| `many-groups-slow-sync` | With 400 groups, a paired phone's posts waited 5.3 s, 5.9 s and over 40 s. The limit is 10 s. | **Not proved.** Three more runs of each build took at most 3 s. With both servers running a fifth of the time, the worst was 14.9 s at 727d882f and 10.1 s now. So it is sensitive to load, but nothing repeated the 40 s. |

## The aftermath of a disaster

The outside checker's `--disaster` sends every lost edit again itself, in the order of writing, so it could not see what goes wrong when real
personal servers return in any order. `checker/run.sh aftermath` was written for that, from the promises and the manual, before the remedy existed.

**What is the truth?** The final log cannot say what should have happened, and a model of the rules would have had to guess the remedy. So the test
reads each epoch's log while it lasts, and orders all edits by their first admission. It then asks only that the end agrees with that order
wherever a member who returned was told `saved`. It compares states and not entries, so a remedy may add kinds of entry.

**Release 0.1.0 fails 20 of the seeds 1 to 20.** That is a debug build, six seeds at a time, on 32 cores that were busy with builds.

| Check | Seeds that fail | How |
|---|---|---|
| `kept` | 19 | Saved posts, joins and moderation are now rejected, as `banned` or `not_member` for example. |
| `readers` | 14 | Strangers, former members and revoked devices read private posts, through their servers, calls and feeds. |
| `undone` | 13 | Among 36 edits that were undone are 7 removals, 5 bans or unbans, 3 changes of profile and a retraction. |
| `verdicts` | 7 | Edits wait behind unrelated ones, or for good for an absent member's post, invite or founding. |
| `agreement` | 1 | A post that was rejected as `read_only` is saved after the disaster, while the outbox still says rejected. |
| `invites`, `lengths`, `views` | 0 | Only bent records have failed these. In 0.1.0 an invite names its end, so it cannot start again. Views are not read once an outbox is wrong. |

The seeds took 20 to 56 seconds, except two that waited out an absent member in 105.

**A control for false alarms.** With the backup or the image moved to the last moment, so that next to nothing is lost, 0.1.0 held 23 of 24 seeds, and a
later build held 18 of 18. The one failure was real, and needed no loss. A new device had taken the old one's retraction while that was still
pending, and then revoked the old device. It marked the retraction `refused` for good, though the host had saved it. The control cannot show
that the excuses are wide enough when much is lost; only a product that passes can.

**Later batches.** These shared their cores with builds, at a load average of up to 290.

| Build | Seeds | Failed |
|---|---|---|
| `21177ba` | 194 from 41000 | 41091, [a carried limit](bugs/carried-limit-outranks-lifting.md). 41152, [a wrong check](bugs/unheard-invite-runs-anew.md). |
| With most of the fixes since | 41 from 42000 | 42030: a removal got no reply in 30 seconds and was saved later, so the record did not know what it set. The record now keeps such writes. |
| With the fix of the report too | 43000 to 43069 | None |
| `b244734`, twenty at a time | 44000 to 44199 | 44099, [a second wait](bugs/pending-and-never-lost.md). The other 199 held. |
| `af0483b` | 50001 to 50100 | 50028 and 50036, [a wrong check](bugs/stale-at-one-look.md). 50099, [another](ranking.md#what-was-tried-before). |
| With the fix of a peer's frames | 51001 to 51200 | 51154, [a sibling's limit](ranking.md#what-was-tried-before) |
| With the carrier's wider hold too | 52001 to 52200 | 52174, [a late proof](bugs/first-edit-has-no-proof.md) |
| With that fixed too | 53001 to 53200 | None. The bug of 51154 was fixed later. |
| With [the new ranking](ranking.md), twelve at a time on four cores | 71001 to 71200 | 71140, a report that did not come within 25 s. 71164, a join that was pending for 86 s. Neither cause is proved. No seed needed the excuse of an unproved copy. |
| At 5aa2bf7c, four at a time on a machine that was full of builds | 93001 to 93200 | 93016, [an edit that waited twice](ranking.md#two-seeds-that-failed), which was then fixed. |

Seed 33118 of an earlier batch left a member's view stale. Its record was not kept, but it fits the wrong check of seeds 50028 and 50036.

## Wrong guesses

- That all 48 stories could run at once. The load average reached 500, and 15 failed because links between
  nodes timed out. They passed four at a time, so the suite now takes turns. Why such a starved cluster did
  not recover within a minute was not traced further.
- That a reader could go on recording during the final check. It blocked on the history's lock and stalled
  the runtime that the check itself needed.

## Fuzzing

Each of the nine targets in `fuzz/` ran for 60 s: from 22,000 inputs (Raft packets, where each input is a whole cluster's run) to 3.9 million
(saved views). One found a panic. Recovery checked the committed memberships in the write-ahead log, and trusted the uncommitted ones. Only
damage that also passes the checksum could reach it; the replica is now rebuilt instead. That is a short run, and shows little beyond the
shallow paths.

## The large group's tables

The story that damages the sorted tables of a large group passed whole once, in a release build at `b4d3892`: 2.5 million entries, in 16 minutes.
