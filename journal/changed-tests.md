# The tests that changed after 9996345b

A reviewer who had written none of the changes read every test, check and file of the load tool that was changed or deleted, up to a67f989c. The question was whether each is as strict as before.
The Rust and browser tests were read and not run.

## Weaker

| Test | What was lost | What was done |
|---|---|---|
| `verdicts` in the aftermath check | A revoked device could say `unknown` even of an edit that is in the log, which `agreement` used to catch. The story's end also still waited for the excused edit, so the run would have failed as stuck. | It is excused only if the edit is not in the log, and the end uses the same rule. Three bent records test it. |
| Three tests of `resend`'s search, two of which passed | The search is deleted. So an unsynced copy by 0.2.0 or earlier can now be saved twice even with the host in reach. The known issue was removed, but had grown. | It is stated in [the limits](../docs/limits.md). |
| `uncached_and_rejected_bodies_never_reach_a_disk` | A rejected text now reaches the journal, and the test asks only that it leaves. | Nothing. It follows [the design](../docs/storage.md), and the half about uncached texts is kept. |
| `formats::invites` | A restore ends every invite, so no test with real processes shows that an invite of 0.1.0 still admits after an upgrade. | The test is back with the same assertions, on a node's folder that 0.1.0 wrote. |
| `a_text_has_its_last_look_only_once_its_replica_has_been_in_step_for_a_while` | It went with its mechanism. The new rule for dropping a text that has no verdict, in `bodies/needless.rs`, has no unit test. | Nothing. The story `kept/staged-text-expires-before-its-edit` covers dropping one too soon. |
| A revision whose text never comes has its post's file erased | That half of a test is gone, since a file now stays until a text is known not to pin it. | Nothing. It follows the fix. |
| `a_revoked_device_learns_that_a_proof_has_overruled_the_rejection_of_its_copy` | It no longer sees the reason, which `unknown` hides. | Nothing. Only a rejection leads to that state. |

## As strict, or following a deliberate change

- **Steal and phases in a load report** only add figures. No check, limit or sample uses them.
- **Simulated servers that return** send no probe of their own, and the real one sends none either. `join_ms` still ends only with a head that was asked for after the return, which may now wait for a poll. So it is not flattered.
  But the host has less to do than under the earlier tool, so part of any gain over 9996345b in a storm belongs to the tool. Lookups and sweeps use the real server's code, and `a_simulated_personal_server_has_the_traffic_of_a_real_one` is unchanged.
- **Failing caches** now block the journal too, which is needed for the same fault, and assert the same. A revision whose journal works is now saved, and its text must still outlast the crash. `until_copies` also waits for empty journals.
- **Sifting and mending** sign `textless`, since a bare revision now waits. Their assertions are the same.
- **Late servers:** a client now stays for as long as the others are swamped. The test adds that it leaves once they are not, and new tests bound the time to leave a dead, frozen, cut-off or lying server.
- **The five tests of `spare.rs`** are in `hearth-credit` with the same ranges for backlog's part. Least shares are now of processor time and not edits, and hold within 6% where it was 5%. The rests after views are tested there too.
- **The witness of a retraction** waits for `unknown` in place of a verdict, as part of its set-up. What a newcomer may see is asserted as before.
- **Changes to private** also clash on the About, since one that lost only to another part is now sent again. They still test posts behind a rejected change, and a new test covers the other case.
- **Invites:** five tests run under version 6 of the rules, where invites outlast a loss. Version 7 has its own, and both checkers now demand that a loss ends every invite.
- **Expected failures** that became tests of limits assert what does happen. Each limit is in the manual.
- **Views in line** are no longer refused for their age, and new tests show that one comes fresh. The test of a replaced key ends its first minute under the newer key, since heads are now signed.
- **Browser tests** wait longer for verdicts, or follow new wording. The test of a reload during a sign-up became two in `accounts.test.js`. A push service refuses with 400, since 403 is now tried again.

## Known issues that were removed with no fix shown

Five sightings left the list because they did not repeat: a join that kept waiting, a saved closing that was rejected, a browser's write that never reached the outbox, a paired device's 40 s, and a `status` of 1.7 s.
Likely causes of the first three were fixed. None was reproduced, so none is known to be gone.

## A false alarm that remains

A device that is not revoked also says `unknown` while its paired device is away, as the manual says. The aftermath check would call that a missing verdict, since it gives up on absent devices only once nothing is pending.
This was only read from the code. Seeds 1 to 12 held, in one run with the narrower excuse.

## Two chance failures on a crowded machine

Each failed once in a run of the whole suite, and neither was reproduced, so both causes are inferred from the code.

- **`a_leader_frozen_for_a_minute_does_not_show_a_retracted_post_as_fresh`** got `Unavailable` from the thawed node. The manual promises that refusal from a node that has been unconfirmed for 25 s, and a read waits only a second for a shard with no leader.
  So the test demanded that the node catch up within a second. It now asks once more as the operator, whom the node must answer, and makes the same check of that answer. Any other error still fails it. The first version excused every `Unavailable`, which a review found too wide.
- **`browser::writing`** pressed "Read all" after going to another page, once it saw words that the old page shows too. So the press could land on the page that was being replaced. It now waits for the new page's own row.

## Older hosts are refused

- The tests of working with an older host went with [that code](older-hosts.md). Those that remain show that such a host is refused, and that its edits are saved once it is upgraded.
- The client's mock host and the simulator's now greet with `pieces`, `polls` and `signsHeads`. So the simulator's stand-ins join pieces and sign heads, with the same seeds and limits. One row of `a_queue_drains_at_the_links_rate_and_a_retraction_passes_it` was for a host without pieces, and is gone.
- `no_false_head_makes_a_view_fresh_by_probe_or_by_poll` no longer strips `signsHeads` from greetings, since the client would then leave before it heard the lie. A test of its own covers that greeting.
- Four steps in `sealed.rs` checked that the hidden `group unseal` was rejected. The command is gone, and the rules' own tests cover an `endSeal` by a member.

## The pace of backlog

- Two tests in `feed/pace.rs` follow [the new rule](shortcut.md#the-pace). A reader must now be 185 ms late to count in full by itself, where the test had 125, and one that is 12 ms late counts only through the median, which a new test covers.
- The lengths of frames that two tests there expect follow the shorter frames, and the limits in `admission/pace.rs` the lower cap.
- In the load tool, `a_busy_line_is_read_seldom_...` no longer covers the read before a client's deadline, which moved to `crowd/readiness.rs` and has a test there.

## The load tool's delays

- The tests of `held.rs` and `shape.rs` moved to `transit/tests.rs`, with the same sizes and limits, and now use real sockets. `a_thin_line_is_as_thin_for_a_reader_that_is_timed` ran once for each of two ways of delaying, and there is now [one](tool-delays.md).

## Two tests that gained a case or a helper

`a_post_keeps_some_text_while_that_of_its_revision_is_pending` also sends a revision that is flagged `uncached`. The scene of `reboots.rs` now fetches the operator's word and gives it in two steps. Neither checks less.

## A slow shard, and a gate for each tempo

- **`only_a_leader_that_gives_no_sign_of_work_is_said_to_have_no_majority`** demanded [the wrong answer](bugs/slow-shard-said-no-majority.md). Its successor demands `busy` of a silent shard, and `no_majority` in two cases that the old one lacked.
- **`overdue_backlog_still_fills_its_shard`** no longer has a live batch, and **the lobby's test of a sender who writes live** calls `attend` itself. Neither part sees live runs any more.
- **The test of a relay's line** now gives a waiting client a credit of 48, and not 32. It must still keep its place, which is stricter.

## Readers after a loss

A sealed private group now refuses its ordinary members, and [devices need vouching](vouching.md).

| Test | Change |
|---|---|
| `a_member_whose_ban_only_the_absent_owner_knows_of_is_given_no_text`, `a_carried_post_does_not_return_ahead_of_a_ban_that_its_author_never_saw` | The banned member read a post with no text. They must now be refused, and the second test then ends the seal and asks what it did before. |
| `a_housemate_whose_ban_is_lost_gets_no_attachment_of_a_withheld_post`, `an_idle_server_behind_a_relay_hears_of_the_epoch_and_its_rejection_stands`, `whoever_is_reading_when_a_seal_lists_their_ban_is_stopped_until_it_is_waived`, `a_group_is_private_while_its_seal_lists_a_lost_change_to_private` | The operator ends the seal before a member reads. The assertions are the same. |
| `the_operator_ends_all_seals_and_releases_nothing_until_it_is_waived`, `a_seal_outlasts_the_owners_only_device_and_ends_by_their_phrase` | A refused member cannot see what the seal waits for. The first asks that after `unseal`, and the second asks the operator's list. |
| `a_private_post_is_withheld_until_the_edit_that_made_it_private_is_back` | It waits for the author to hear that the seal has gone, since their server had no feed. |
| `a_carrier_takes_no_text_from_an_author_who_has_yet_to_hear_of_the_loss` | By chance its carrier had the host's word on the change to private, and would now be refused. It always misses that change, which is the case in which a text could leak. |
| Two in `cut_off.rs` | The operator waives the device that reaches the host only through a peer. The first also checks that it got nothing before. |
| Three in `formats` | Stored roots are audited with the host's key or the owner's root key, since a device's reading would first seal the group and add entries. One compares a private group's lists without those entries. |
| The server tests' `end_seal`, and the outside checker | They also waive devices. The checker demands that no device reads before that, and reads a sealed group's state with a relay's credentials. |
| The checker's `aftermath` | Seeds 1 and 4 failed `views`: a member had moved to a device with no root key, which is now told to ask for the phrase. At the end such a device is given it, once, and only if it asks and the device with the root key is revoked or away. The checks, seeds and limits are the same. |
| The stories `mover-stops-witnessing` and `removal-withholds-later-files` | Their newcomer joins by an invite that is made after the loss. They are in `known-issues/stories/kept`, and are otherwise the same. |

A reviewer who wrote none of them has read these changes, and run the two stories. They are as strict as before, given the new rule, but for these:

| Test | What was lost |
|---|---|
| `a_member_whose_ban_only_the_absent_owner_knows_of_is_given_no_text` | Its step with a peer says less, since a refused server has no view in which to show a text. `a_carried_post_does_not_return_ahead_of_a_ban_that_its_author_never_saw` still has a banned reader with a view. |
| `whoever_is_reading_when_a_seal_lists_their_ban_is_stopped_until_it_is_waived`, `a_group_is_private_while_its_seal_lists_a_lost_change_to_private` | The new seal stops every reader, so they no longer show that the listing alone ends a feed. They still show that it keeps those readers out afterwards. |
| The outside checker's `privacy` | It excuses any refusal while a group is sealed, even of the owner's root key, and no root key vouches in its runs. Only the Rust tests and `aftermath` would see an honest member shut out. |

The change to `aftermath` is sound. A view that is still refused after one phrase, or while a device with the root key is back, fails `views` as before. The reviewer did not run it.

## Search has an index

- The browser test "a search says how far it looked, and goes on into older posts" pressed a button that is gone. Its successor finds the old post unasked, at desktop and phone size, and keeps its checks of retraction and paging.
- The two unit tests of the old search's matching moved to `search/query.rs`, with the same cases.

## A relay that had yet to hear of the epoch

**`an_absent_members_stolen_device_reads_nothing`** failed in four runs of five on a crowded machine. It connected to a relay that had just started, and that relay rightly sent it away on hearing of the second epoch.
The tests in `mirror.rs` now wait until a new relay's greeting names the host's epoch. No assertion changed.

## Changed with deciding early

No limit, seed or workload was changed.

| Test | Change |
|---|---|
| The simulator's oracle | A command that is decided early counts as applied when the machine is told of its commit. The oracle also fails if such a command is shown, or is followed by a committed task without a rewind. |
| The simulator's nodes | Half of all starts hold a job for one step while a command is decided early, as a server does. So every seed has another timing than before. |
| `Story::end` in `agreement.rs` | It is split in two, so that a story can end without a snapshot. The older stories still demand one. |
| The end of those stories | It also waits until every replica *shows* all that it has applied. Seed 14 of the new story read its first node while that still hid wrong results, and took the shorter log for a loss. |

## A review of the other changes from 3cb252dc to 84bb8037

A reviewer who had written none of them read each commit's changes to existing tests, but for those under "Readers after a loss" and the test of invites. They are as strict as before, or follow a deliberate change, except for these.

| Test | Declared | What was lost | What was done |
|---|---|---|---|
| `a_whole_machine_comes_back_...` (82e2f1b6) | No | A newcomer only signed up after the restore, where they had also saved a post. | The post is back. Both cases passed in four runs of four. |
| `.ci/layers.py` (bfacdf8f) | No | It no longer reads a file's own `mod tests`, which may now import upward. | Nothing. It gained a check of methods, and the personal server lost all its exceptions. |
| The tests in `pass.rs` (6fab0f45) | No | They join the checks of age and signatures themselves, so they no longer show that a server makes both. | Nothing. `Caller::verify` does make both. |
| The browser's test of a search (c7c6ece0) | In part | It no longer sees a page say that a search was incomplete. At phone size it has 100 posts, and not 2,500. | Nothing. The desktop keeps 2,500. |
| `a_refusal_by_a_host_that_knows_the_edit_is_final` (74ce19d9) | In part | It went with the tests of older hosts, though its host was current. | Nothing. The client's `outbox.rs` covers a refusal. |

Two tests were changed after they had failed. In both the test was wrong, and its successor is as strict.

- **Seed 14 of the stories of agreement.** It was run again without the new wait, after [the fix of rewinds](bugs/rewound-replica-shows-less.md), and still failed, so the wait did not hide that bug.
  In each of its three mismatches the first node's log was one or two entries short, and none had another log. The assertion is the same, the wait demands more of every replica, and the seed is now always run. All 17 stories pass.
- **`an_absent_members_stolen_device_reads_nothing`** waits for a condition before an honest reader connects. The stolen device always came after that reader, so it meets the same relay as before.

The tests of the pace pin a rule that gives way later than the old one, by design. The simulator's changes for deciding early add assertions and drop none. The four tests that moved within the personal server keep their cases.

## The helpers of a connection's tests

In `api/tests.rs`, the puppet can now keep an outlet and send through it. In `api/outlet/tests.rs`, a pair can be given its cryptography. Only new tests use either, and no older test's checks changed.

## Two stand-ins of the simulator

Both differed from the real node, and were changed after a seed had failed. No limit or fault changed, and both seeds are now always run.

- **Mending** (`edits/audit.rs`, seed 710114) panicked if a step failed, though a step can write to a disk that the simulator makes fail. Now it logs the error and drops the pass, as `mend_flaws` does.
- **The word to go on** (`cluster/faults.rs`, seed 720081) kept only the last node's wait for each shard. Now it joins all nodes' waits, as the command does. The seed still failed until [the system was fixed](bugs/go-on-misses-empty-node.md).

A reviewer who wrote neither has read both, and ran nothing.

- **Mending now matches the node, but is a little less strict.** The panic was wrong on a failing disk. It was also the only direct check that a pass never fails on a sound one, and now every error is only logged.
  To be as strict as before, it should still panic unless the simulator has made that disk fail. It now does, as the reviewer asked.
- **The word to go on is as strict.** `go_on` joins the waits as the command does. `go_on_beside_empty_disks`, which the seeds use, leaves out some nodes' waits before it joins them, so its word can name fewer nodes than the command's.
- **The change to the command is safe.** It adds only a node that answered a survey from an empty folder while the shard needed a rebooted one, and it prints that node before `--accept-loss` is given.
  The rules for taking the word are unchanged. A named node that runs is still surveyed, and the word still vouches for no named node and for no later start.

## A relay that is full of backlog

`a_relay_that_is_full_of_backlog_refuses_more_and_closes_no_connection` failed twice on a busy machine, and then in 88 of 96 runs with sixteen at once. It silenced the relay's only node while its clients sent 336 MB.
If that took over 3 s, the relay took the node for dead and sent its clients away, as it should. So the test raced a clock. We first blamed the relay's count of memory, and changed that to no effect.

The wire now holds only long messages, so pings pass. The test also requires that some backlog was refused. It passed 48 of 48 with sixteen at once, and failed three of three when we took the refusal out of the relay.

A reviewer who wrote none of it has read this change, and ran nothing. The old test was wrong, and hid no bug. A relay that has lost every link must have its writers connect again, since the host may have been put back from images.
`relay/forward/mod.rs` says so, though [the table of failures](../docs/internals/relay.md#when-something-fails) leaves it out. The new test has the same clients and bytes, keeps its check that none is closed, and adds one, so it is stricter.
It still races a longer clock. The held link is given up after 21 s, or after 3 s if the relay has heard nothing on its other links for 1.5 s.

## A review of the other changes from 84bb8037 to b95553be

The same reviewer read the remaining changes to tests. The helpers of a connection's tests keep their old behaviour for the older tests, `a_whole_machine_comes_back_...` only gains a post, and all else is new tests.

They also read 5c8a70fd, which has a stale view give up its texts in two more cases. It changes no older test.

- **It erases no member's own record.** It does empty the view's copies of their posts, with everyone else's. Time without a connection still does not count.
- **It can cost the texts in a real outage,** which the documents say it does not. A group with an open question is not polled for its own sake, so it may never hear `unconfirmed`. Its probes get `#unserved`, which the count ignores.
  A node says `#cutOff` only if all its shards lack a leader, and a relay says it only to a client that has a seat at a node. `texts_outlast_an_outage_a_dead_line_and_time_offline` asks no question, so it cannot see this.
  A new test then showed it, and the client now takes `#unserved` as a report of that group's outage. Nobody has reviewed that fix.
- **A view that is one confirmed entry behind when an outage begins also loses all its texts.** That is deliberate and documented, since the entry may be a retraction.
- **[The argument that no system can do better](bugs/starved-relay-keeps-text-alive.md#what-the-second-fix-left) holds for a client that hears nothing from any server.** It does not cover a view that knows itself to be behind and then meets silence, which keeps its texts by choice.
  Nor does it cover the words that a search index keeps, or a starved relay beside a server that would answer.

## The load tool's own tests follow its types

Four unit tests of the tool changed only in how they build what they test: the lanes, the census of texts, the pretended cluster of the faults, and the interleaving of workers. No expected value changed.

## A waiver names its revisions

`textless` is now [a list of places](bugs/waiver-covered-whole-run.md). Three tests of the server that set the flag now list every place of their run, which means the same.

## The test of pairs gained a private channel

It has a third group, whose only channel that members write to is private, and one more event, the giving or taking of its role. So each seed now draws another story. No check, limit or wait changed, and no seed had failed.
It then gained reports, which the moderator must have at the end, and a reason with each removal. Seeds 105 and 121 had [found a bug](bugs/lost-private-channel-leads-to-the-open-log.md) before that, which has a test of its own.

It then gained reports, which the moderator must have at the end, and a reason with each removal. Seeds 105 and 121 had [found a bug](bugs/lost-private-channel-leads-to-the-open-log.md) before that, which has a test of its own.

## Audiences are reported on change

A report of an audience [now stands until the next](what-reaches-a-node.md), so the unit test `the_worst_audience_counts_until_it_is_no_longer_reported` tested a rule that is gone. Two tests of the new rule replace it, and still assert that a lack of room lapses.
Two other unit tests of feeds report through a `Reporter`, with the same assertions. `mirror.rs` has one more call among those that an outsider must be refused. No fault test changed.

## Reports left their server

Two stories in `reporting.test.js` held the old design: that a report leaves no entry and no text on the host, and that none is taken without a moderator on the same server. The first now checks that the group's log has no word of the reason,
and that another member can neither list nor close the report. The second now checks that such a report arrives.

A review found **the first story weaker than before**. It looked for the reason in an export, which holds no post's text, so that check could not fail. It had also dropped the checks that the group's log does not grow and that the dialog says who will read the report.
It now demands that the report is in another log, that the group's log gains exactly one entry (the host's note of the first report), and that the dialog names the readers. That the host holds no text of a report is no longer true, by design; `reports.rs` checks that it is erased on retraction and is not on the author's server.
The second story is as strict: it ruled out a report that nobody sees by a refusal, and now does so by its arrival.

The same change made a story in `edges.test.js` fail. A banned member's report was still refused, but the message no longer named the ban. The message is restored, and the story is unchanged.

## Lag that has stood

A relay now [tells fewer readers in vain](feeding-relays.md#dials). `relays_that_are_as_busy_as_each_other_...` therefore expects 40 to be told, where it expected 240, and still that none moves. Its model states each relay's lag as the real code does.
A test of fetched texts passes its withdrawal as a set, and the helper that starts a relay was split in two. Neither changes what is checked.
The proxy that drops messages can now delay them too, and drops as before.

## Backlog's least window, and its removal

Three tests of `admission/window.rs` changed with [that trial](late-host-backlog.md), and are again as they were. `overdue_backlog_still_fills_its_shard` now takes its batch from a helper, and checks the same.

## Limited tokens and the schema

No check was changed. One test of `bots.rs` gives `CreateToken` its new fields' defaults, and one of `catalog/tests/moves.rs` names the type of a sum.

## A review of all changes from 9cbe2a2e to 69c60be4

A reviewer who had written none of them read every changed line of an existing test, and of the two checkers. No story or workload was changed or deleted, and no seed, limit or wait of a fault test.

### The outside checker allows a guarded copy

It used to hold that the host never adds another device's failed closing to the guards of a copy. It now excuses `dependency_rejected` for a copy whose first sending was rejected for some other reason, as version 7 of the rules demands. This was not listed.
**It is looser than before, and a little looser than the rules.** They reject only the first such copy of a text, and only one that is dated before its author knew. The checker would excuse every copy that is dated after the failure, once any edit of that device was stopped.
So it would miss a host that rejects such copies for ever. It can excuse no saved edit, and the failure must still be one that lets a reader in. `so_is_the_first_copy_of_each_text_on_a_device_that_only_a_rejection_has_told` demands that the second copy is saved, so we left it.

### Others that check less, or something else

| Test | Listed before | Finding |
|---|---|---|
| The test of pairs | Yes | Its checks are the same, and it gained one. But it still draws 30 events, now from 34 lots and over three groups, so each older kind is about 12% rarer. A seed no longer tells the story that it did. |
| `reporting.test.js` | Yes | It follows the new design. It no longer looks at a node's disk or the group's number, which a report now does change. The refusal of a member's `close-report` is kept. |
| `the_worst_audience_counts_until_it_is_no_longer_reported` | Yes | Its two successors are as strict for the new rule. Neither shows that the end of a follow takes the report away, since they call `forget` themselves. |
| `relays_that_are_as_busy_as_each_other_...` | Yes | Stricter: fewer are told, and still none moves. The other tests of that model keep their limits. |
| `false_alarms_earn_no_patience_for_an_upstream_that_is_silent_on_every_link` | No | It came and went within this range, with its rule. Its successor demands a quick move only if the machine is gone. So a frozen node whose kernel accepts may again be borne for 2.4 s, as at 9cbe2a2e. |

### As strict

| Change | Listed before |
|---|---|
| `textless` as a list in `keeping.rs`, `mending.rs` and `sifting.rs`; two tests of feeds with a `Reporter`; `overdue_backlog_still_fills_its_shard`; the load tool's unit tests; `bots.rs`; `moves.rs`; the sieve; the helper that starts a relay | Yes |
| `mirror.rs` demands that `getWitnessed` is refused too, which is stricter. | Yes |
| Probes in five test files, the vectors and the fuzzer's seeds say `routine: false`, which is not encoded. The vectors' bytes are the same. | No |
| The client's mock world answers a knock unless the server is dead, and does not count it in `dials`. No older test's limit moved. | No |
| The random test of order makes texts follow texts only from a new range of seeds. | No |
| The load tool's model, and one test of the personal server, give new fields as absent. Three helpers became visible to other tests. `.ci/layers.toml` places the new `steering` beside `session`. | No |

### New tests that could fail by chance

Fifty new tests with real nodes ran three to six times each, with nine to sixteen at once on four cores of a crowded machine. None failed. These races were found by reading.

| Test | The race | Now |
|---|---|---|
| `a_group_that_nobody_watches_is_sealed_for_a_poll_until_it_is_probed` | Ten posts had to fit between two ticks. And it polled once, so a round that was unconfirmed or ahead of its frame left it waiting for good. | Its author cut the posts to four. It polls until the frames have come, and counts those before an answer too. It fails if nothing is put off. |
| `a_relay_gives_the_entries_that_a_summary_names_...` | A relay that stalls for seconds leaves the call to a node, whose reply is not marked stale. | It asks until the relay answers, and checks the frame each time. |
| `the_readers_of_two_groups_part_into_pools_...` | A slow first dial could lose to one outside the pool. | Its author has it check the first dial, and not where the reader ends up. |

## A bent seal that raced with the operator

The checker's `test_posts_pass_a_seal_that_still_waits` needed a post between a seal's end and the operator's next step, which nothing ensures. It keeps its check of the rules, and two new tests demand the complaint about bodies: one bends the seal to miss a closing, and the other takes the operator's endings out.
The reviewer added the second, since the first passes a checker that withholds nothing under a seal that nobody has ended. All pass on the history that failed, and they catch four bugs put into `model/seal.py`.

## A report after its moderator has moved out

`a_report_is_refused_if_the_only_moderator_here_has_moved_out` dated from when a report stayed on its sender's server. In its place, `a_report_follows_the_only_moderator_here_who_has_moved_out` demands that the report is taken,
that the moderator's new server lists it and the one from before the move, and that the member who stays is refused the list.

## A second check of the reviewers' own changes

A reviewer who wrote none of them read these, and ran nothing.

- `a_report_follows_the_only_moderator_here_who_has_moved_out` and the added test of seals are as strict as what they replace, and `reporting.test.js` is stricter.
- The retry in `mirror.rs` is slightly looser: a relay that forwards the first call, and answers later ones itself, would pass.
- `polls.rs` counts frames more strictly, but no longer requires that one poll is enough.

## Four tests are strict again

The checker's guarded copies, the test of pairs, `mirror.rs` and `polls.rs` [now catch what they would have missed](stricter-tests.md). No seed, limit or wait was changed.

- `second-restore-keeps-group-private` replaces a story that could no longer set itself up. Its moderator is away for the change to private, and the operator ends the first seal. It also demands that the moderator's change is saved, and that a member reads the post, which the old one did not.
- The stories' `cluster.py` now waits for every thread of a killed process.
- The restored seed 1 of the pairs then met [the new rule for writers](vouching.md#writing): a recovered device's post waited for its member's phrase. A device is now given that once, if an edit asks for it and its member has no server with the root key.
- The like change to `aftermath`, by another author, was read and is as strict. It keeps both of those conditions.

## Texts behind a frozen server

| Change | Looser? |
|---|---|
| `texts_outlast_an_outage_a_dead_line_and_time_offline` stood for a dead line with `Frozen` servers, whose machines accept connections. It now uses `OutOfReach`, which accepts none. The rule for frozen servers was [reversed](bugs/starved-relay-keeps-text-alive.md#the-third-fix), and `servers_too_starved_to_speak_keep_no_text_alive` demands the opposite of the old case. | It no longer demands that texts outlast a frozen server. |
| The client's mock world sends `#cutOff` after a poll that it cannot confirm, as servers now do. `an_outage_is_reported_to_a_client_that_only_polls` checks that of a real node and relay. | No |
| The server tests' `Reader` passes over `#slow` and `#cutOff`, as it did over `#late` and `#unserved`. Three tests of polls had failed on a `#slow`, on a machine with a load of 230. | A needless `#slow` or `#cutOff` no longer failed those tests. A review [made that strict again](checking-overload-changes.md#the-changed-tests). |

## A change to private no longer loses a conflict

It is now [an edit that only shuts](bugs/lost-conflict-leaves-group-public.md), so tests that needed it to lose, or to wait for a lost version, had to get there by another way. Their assertions are the same, except where this says otherwise.

| Tests | Change |
|---|---|
| Four in `offline::order`, three in `stranded`, and one in `private` | They abandon the edit that shuts, which leaves the whole change to private that they had before. |
| `offline::order::behind_a_lost_conflict` | The change also sets the About, so that a part of it is still rejected. |
| `conflicts.test.js`, a post that was meant for a private group | The change fails because its author has lost their role. Its two edits are sent again one by one, and the About is checked too. |
| `forms.test.js`, going public | The audit log has two lines for a change to private with a new name, where it had one. |
| The outside checker's `trusting` | Only a member's first join spares their devices from vouching, as [the rule](vouching.md#writing) now says. That is stricter about readers. |
| `disasters::outnumber_the_seal` | It makes five edits where it made four, since an owner's root key now vouches in a public group too. That entry made the new log as long as the lost one, in a test that needs it shorter. |
| `pairs` | After a restore, a member gives their phrase to `group confirm` when a pending edit asks for it. Seed 1 had failed with a post that waited for that. No limit or seed has changed. |
| `differential::command` | It leaves the new four bytes out of a command under earlier rules, as those releases did. |
| The outside checker's `aftermath` | A member gave their phrase when a read asked for it, if no server with their root key was left. They now also give it when a pending edit asks. Seeds 1 and 4 had failed, each with a post that waited for that phrase. No limit has changed. |

A reviewer who wrote none of these read all but `differential::command`. The change to `pairs` would have hidden a root key that never vouches, and was [narrowed](#four-tests-are-strict-again). The rest are as strict as before, and `trusting` is stricter.
But the eight that abandon the edit that shuts no longer take the path that `group set --public false` does.
None of the three in `stranded` now shows what that edit does after a restore.
## The last review

A model that wrote none of the changes since 05348bcc [reviewed each](checking-0.3.0-changes.md#the-changed-tests). It made the server tests' `Reader` fail again on a `#cutOff` that no poll has caused.
