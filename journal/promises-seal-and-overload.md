# Checking the seal and the overload work from outside

This check was made by reading the promises and the changed tests since `56c5a26`, and then by running [the outside checker](../checker/README.md).
It wrote none of the product. All runs are of debug builds on one 32-core VM, beside compiles, at load averages from 20 to 120.

## What is promised, and what judges it

A name in code style is a check of the outside checker, unless it is a file. **New** marks what had no outside judge before.

| Promise | Judged by |
|---|---|
| A saved edit is never lost or renumbered | `saved-means-numbered`; power cuts and bad disks by `faults/nodes.rs` and `faults/disks.rs` |
| Every reader sees a prefix of one log | `one-log`, `signatures-and-roots`, `views` |
| Every edit gets one verdict, with a true reason | `one-verdict`, `rules` |
| A retraction hides and erases, and a view that lacks it is stale | `retraction`, `erasure`, `freshness` |
| Without a majority nothing is decided | `no-majority-no-writes`; that writes are refused, by `faults/nodes.rs` |
| A node with an old, empty or damaged disk catches up first | Every check, under the faults that harm disks; `faults/forgetting.rs` |
| Relays keep all of these | Every check, through a chain of two; revocation by `server/revoked.rs` |
| Bodies and private facts leave through one door | `privacy` and `retraction`, for every call and feed; `server/access.rs`, `server/stalls.rs` |
| Calls that a server joins give each reader only their own right | **New:** the fault `crowd`. No run had had enough followers on one server. |
| The reason for an absent body is true | **New:** `views` |
| A leaver may offer their own bodies, and is told no more | **New:** `privacy` |
| A removed node keeps no text | **New:** `erasure`; `server/dropping.rs` |
| A new epoch seals a group first, and waits for all who can close it | **New:** `rules`, `privacy` |
| Only what tightens passes a seal; reports, an end and waivers do as stated | **New:** `rules`, and `views` for the core |
| Returned texts are withheld, and a seal waits for nobody who is back | `aftermath`'s `readers` and `seals`; `e2e/sealed.rs` |
| Lost edits return, in their order, and the log passes an audit | `aftermath`'s `kept`, `undone`, `lengths` and `audits` |
| Lost retractions revive no text, and live texts are offered again | `aftermath`'s `views`; `server/dropping.rs`, `e2e/refilling.rs` |
| Epochs rise, and readers are told | `one-log`; `e2e/clocks.rs`, `e2e/disasters.rs` |
| A replaced key attests nothing | `server/loss.rs` only. The fault `replace-key` shows that replacing it harms nothing. |
| A following backup holds what its lag says, through every fault | **New:** `--disaster follow` |
| It keeps its history, and reports harm to its folder | `e2e/following.rs` only |
| Orders outlast a disaster | `e2e/orders.rs` only |
| Only silence ends a transfer | `e2e/thin_lines.rs` only |
| A slow node costs time and no right answer | **New:** the fault `crawl`; elections by the simulator's `failover.rs` |
| A busy server is not left or asked more often, and a silent one is left | `client/link.rs`, on a mock host; the simulator's `overload`, on modelled nodes |
| What is let in waits, what does not fit is refused, and retractions go first | `server/overload.rs`, `spare.rs`; the limits on time by `hearth-load` |

Nothing judges these on a real server: that a refused read carries `retryMs` and `Retry-After`, that a relay passes it on and asks no other upstream,
that a patient TLS handshake waits and is then served, and that a run is dropped 2 seconds after its sender has gone. Each costs time if it is wrong,
and no answer. The checker's Python client is too slow to overload a node.

## What the runs found

**A leaver could watch a private group.** Someone who has gone may call `getBodies` for their own posts. The door looked a post up by its id, and
gave the reason for refusing it before it compared the URI's owner. So a leaver who put their own DID before another's post was told when that was
retracted, hidden or purged. Members got `withdrawn` for URIs that name no post. The new checks failed in every run, on every server, before the code was on
the main branch. The owner is now compared first, and a leaver gets no reasons.

**What a leaver can still infer.** Their own post, once hidden or purged, is no longer asked for or returned, and they can notice that. It breaks no promise.
It concerns only their own post, gives no number, moderator or cause, and the alternative is to cache and serve a hidden text.

**The checker knew nothing of seals.** It sends lost edits again with no proofs, and those wait until a seal ends, which nothing in it did. It now has a model
of the seal, written from the protocol's page. The first run agreed with the product in every entry.

**A false alarm, twice.** Seed 125137 failed `privacy` and `freshness` on two leavers' offers, which rightly state the entry that ended their membership.
The checker now judges such a reply by the protocol's rule, and the kept history passes. That exception has no bent history to test it.
In one run two paused nodes woke 1.3 seconds early, and 387 edits were saved in a supposed outage. They woke as the shell that had started the run exited,
which makes the kernel continue a stopped process group. Start a run in the background with `setsid`.

## The runs

Each `long` run has two chained relays and three personal servers. These are of `c658699`, which has the fix above, and each was made once.

| `checker/run.sh` | Seed | Saved edits in the first epoch's log, and the second's | Result |
|---|---|---|---|
| With no arguments | 1 | 4,974; 5,416 | Held, and 96 tests passed |
| `long --seconds 200 --disaster recover` | 206749 | 35,268; 37,339 | Held |
| `long --seconds 200 --spares 1 --disaster follow` | 103449 | 33,357; 34,560 | Held |
| `long --seconds 170 --replicas 5 --spares 1 --disaster images` | 237268 | 29,176; 31,419 | Held |
| `long --seconds 170 --disaster restore` | 360436 | 29,728; 30,790 | Held |
| `long --seconds 80 --rate 200`, with `crawl`, `crowd`, pauses and cuts | 369878 | 11,025 | Held |
| `aftermath` | 7301 to 7306 | 101 to 136 edits each, of which 37 to 64 were lost or renumbered | 6 of 6 held |

These are of `790a2cb`, which also has compact frames and saves reports together. The Python client reads plain frames, so it does not judge compact ones.

| `checker/run.sh` | Seed | Saved edits | Result |
|---|---|---|---|
| `short` | 90417 | 4,985; 5,320 | Held |
| `long --seconds 50 --rate 200 --disaster follow`, with `damage`, `crowd` and `crawl` | 924207 | 9,877; 11,027 | Held |
| `aftermath` | 7311 to 7314 | 106 to 121 edits each | 4 of 4 held |

Between them every fault struck. Seven earlier `long` and `short` runs, of a build before the fix, were judged again without that fault's
complaints and the false alarms, and broke nothing else.

## Changed tests

No fault story in `crates/hearth/tests/faults`, no existing workload and no seed was changed.

| Test | Change | Verdict |
|---|---|---|
| `an_edit_that_only_a_carrier_reported_saved_comes_back` | Number 5 became any above 4 | **Weaker,** since the old number passed. It now compares with the audit log. |
| `damage_causes_no_panic_and_no_growth` | 2,000 rounds for each kind, from 3,000; 12 bytes of growth, from 2 | **Eased.** The rounds are back. The bound on growth stays looser. |
| The other tests of cleaning files | Some refusals became removals | Stricter, over more kinds. A second table of items had lost its test, and has one again. |
| The web tests' `badge` | It reads hidden text too | Slightly weaker: a count that a style hides would pass. |
| `forms`, `writing`, `buttons`, `promises`, `reading` | New wording, order, confirmation and host name; the owner ends a seal | As strict |
| The feed's test of a ban, the replaced key's, and the silent leader's | They also check the parting entry, count the key at once, and allow 500 ms for 1,400 | Stricter |
| The peer greeting, format numbers and the unknown rules' version | Raised | As strict. The old values would no longer reach the same code. |
| The client's mock host, `thin_link`, and the link's unit tests | They can do more, or count real dials | As strict, with the same rates and bounds |
| `server/loss.rs`, `disasters.rs`, `returning.rs`, `formats/invites.rs`, `rules/losses.rs` | A report or a waiver ends the seal, and two edits make up for its numbers | As strict. The old ones expected writes that a seal must hold. |
| `aftermath` | The operator ends seals, and the deadlines count from then | Stricter until then, as an absent moderator excuses nothing. After the first waiver it excuses absent denials in **every** group, which is wider than the promise. |
| `a_crowd_on_one_node_slows_its_groups_backlog_on_another` | Order shows the pace, and a refusal fails | As strict for backlog. Slightly weaker for live edits: 100 must overtake, where 1,600 had to pass unrefused. |
| `senders_who_keep_to_their_credit_are_never_refused` | It compares with the idle credit, and always sends one run | As strict |
| Admission's `window`, `forward`, `lobby` and `queue` | New signatures; a live batch is `busy` unless its shard is stuck | As strict. A shard with no leader or no answers still gives `no_majority`. |
| `those_who_are_turned_away_are_given_turns_one_after_another` | Deleted | Sound. Nobody is turned away for the pace, and the queue's test covers the wait. |
| `hearth-load`'s reports | Delays and deaths are counted apart from violations | As strict. Each still fails a run. |
| The outside checker's leavers | See above | As first written, it also let through a reply with another member's body, which a second review found with a bent history. It now requires that each body was asked for. |
