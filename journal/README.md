# The journal

Each page records one decision: the problem, the options with their numbers, and what failed. A page describes its own time, and the [manual](../docs/README.md) describes the present.
[`bugs/`](bugs) has notes on single bugs, and [`experiments/`](experiments) has scripts and the code of designs that lost. [`faults-in-0.3.0/`](faults-in-0.3.0/README.md) lists what was found in that release.

## The log and its rules

- [shards](shards.md): How groups share Raft groups
- [late-admission](late-admission.md): One verdict for an edit that comes late or twice
- [members-order](members-order.md): The host keeps a member's order
- [pinned-references](pinned-references.md): A permanent log with erasable texts
- [snapshots](snapshots.md): A group's state without its history
- [time](time.md): Dating edits when clocks are wrong
- [slow-mode](slow-mode.md): Slow mode and the limit on joins
- [hiding-ban](hiding-ban.md): Hiding all of a member's posts in one entry
- [rules-2](rules-2.md): Version 2 of the rules
- [host-wide-facts](host-wide-facts.md): Facts that hold on the whole host
- [bounded-commands](bounded-commands.md): Private logs follow their group in steps
- [private-closings](private-closings.md): Guards and removals of access in private logs

## Storage and texts

- [storage](storage.md): How a replica stores logs and state
- [write-ahead-log](write-ahead-log.md): One sync for all of a node's shards
- [disks-that-lie](disks-that-lie.md): Empty, old and damaged disks
- [own-folders](own-folders.md): A node's own folder, and what a recovery asks
- [cache-follows-log](cache-follows-log.md): Finding and mending missing texts
- [journal-of-texts](journal-of-texts.md): One journal of texts for each node
- [cost-of-an-edit](cost-of-an-edit.md): What an edit costs in the store and the caches
- [owed-texts](owed-texts.md): Owners keep offering a text until it is safe
- [paid-texts](paid-texts.md): Telling owners unasked that their texts are safe
- [fair-eviction](fair-eviction.md): What a full cache gives up
- [attachments](attachments.md): Files on posts
- [rounds-of-checkpoints](rounds-of-checkpoints.md): Storing all shards' checkpoints with a few syncs
- [caches-off-the-apply-threads](caches-off-the-apply-threads.md): Keeping a hung cache from the log
- [vouching-for-revisions](vouching-for-revisions.md): How a leader knows that a revision's text is kept
- [what-is-left-at-the-nodes](what-is-left-at-the-nodes.md): Full caches, images and bad disks, and why they stay

## Writing under load

- [where-the-time-goes](where-the-time-goes.md): The main job's time, beside its limits
- [time-on-three-and-nine-nodes](time-on-three-and-nine-nodes.md): The same before and after the work on speed since 0.3.0, and what stands in the way
- [checking-the-speed-work](checking-the-speed-work.md): An outside trial of that work, under faults
- [overload](overload.md): Overload: who waits, and where
- [credit](credit.md): One scheduler for a node's cores
- [two-gates](two-gates.md): Where live edits waited in a storm, and what set the rate of draining
- [storm-drain](storm-drain.md): What set the worst day's drain, and a pace that overshot
- [classes](classes.md): The storm's first seconds: work by class, and a load tool that lied
- [one-budget](one-budget.md): The single budget that classes replaced
- [first-seconds](first-seconds.md): Saving through the storm and a failover
- [ticks](ticks.md): Gathering live edits once
- [lagging-pile](lagging-pile.md): Why the hot group's backlog was left for last, and what the pace for phones costs
- [late-host-backlog](late-host-backlog.md): Two floors for backlog that lost, what sets a storm's tail, and revisions' early texts
- [waiting-for-cores](waiting-for-cores.md): Why a node's threads wait beside idle cores, and seven ways to schedule them
- [hand-offs](hand-offs.md): A live edit's hand-offs, the design with one thread that lost, and weights for a beat's threads
- [beat](beat.md): One beat, and deciding before the commit
- [threads](threads.md): Threads on two cores: who runs, and how often they wake
- [long-commands](long-commands.md): Long commands, and what else an edit costs on its way to the log
- [storm-cost](storm-cost.md): Where a storm's processor time goes, and what did not halve it
- [full-network](full-network.md): A full network: `squeeze` is still missed
- [worst-day-after-the-first-fixes](worst-day-after-the-first-fixes.md): What the fixes since 0.3.0 cost the main job
- [worst-day](worst-day.md): The worst day: first views, and a crowd beside a storm

## Readers and relays

- [feeds](feeds.md): Feeds: frame length against delay
- [walkers](walkers.md): Walkers: sending to a crowd without waking it
- [shortcut](shortcut.md): From saved to visible: a shortcut for sends, and a pace that ignores jitter
- [frames-in-turns](frames-in-turns.md): Shorter frames, sent in turns
- [sends](sends.md): The fixed cost of a send
- [bytes](bytes.md): When bytes bound a relay
- [compact-frames](compact-frames.md): Fewer bytes for each entry
- [reader-cost](reader-cost.md): What an entry costs a reader
- [stalled-readers](stalled-readers.md): Readers who stop reading
- [readers-behind](readers-behind.md): Keeping frames, jumping by time, and sharing views
- [partial-views](partial-views.md): Views that hold a few pages
- [attention](attention.md): Summaries for groups that nobody is looking at
- [resting](resting.md): What a connected server costs while nobody looks
- [unwatched](unwatched.md): Why a network that nobody watches collapsed, and what it costs now
- [guests](guests.md): A relay's clients as guests on shared links
- [relays-that-answer](relays-that-answer.md): Relays that answer what their clients ask
- [what-reaches-a-node](what-reaches-a-node.md): What relays still asked of nodes for each client, witnesses, and a cold start
- [asking-once](asking-once.md): Repeated questions for texts, and what repair reads
- [relay-first-seconds](relay-first-seconds.md): A relay in a storm's first seconds
- [feeding-relays](feeding-relays.md): What feeding relays costs, and why erasures took 45 s
- [steering](steering.md): Sending clients to the relays that follow their groups
- [idle-bytes](idle-bytes.md): Why an idle server gets too much in a storm
- [signed-heads](signed-heads.md): A view is fresh only on the host's word
- [replay](replay.md): Replaying and auditing a whole log
- [relays-follow-leads](relays-follow-leads.md): Only the nodes decide that a leader has failed
- [hot-shards](hot-shards.md): Hot groups that share a node, on cores that are full

## Connections and failover

- [client-failover](client-failover.md): When a client leaves its server
- [late-host](late-host.md): Staying put while the whole host is late
- [full-relays](full-relays.md): Texts, dials and packets behind a relay that has too few cores
- [dialling](dialling.md): One way to dial
- [silent-machines](silent-machines.md): Leaving a silent machine sooner
- [lost-zone](lost-zone.md): Leaving a lost zone
- [silence](silence.md): Only silence ends a transfer
- [thin-uplinks](thin-uplinks.md): Sending a backlog without delaying a retraction
- [early-greeting](early-greeting.md): A greeting inside the TLS handshake

## Large clusters

- [growth](growth.md): From three nodes to thirty
- [neighbours](neighbours.md): A node's neighbours do not grow with the cluster
- [costs-of-growth](costs-of-growth.md): What a node pays for the size of its cluster
- [work-with-no-edit](work-with-no-edit.md): What relays and readers cost an idle node, and the wait across a kill
- [whereabouts](whereabouts.md): Finding a body's holders in a large cluster
- [slow-nodes](slow-nodes.md): Fewer leads for a slow node
- [one-peers-trouble](one-peers-trouble.md): One peer's trouble stays with that peer
- [more-machines](more-machines.md): Does throughput grow with machines?
- [real-packets](real-packets.md): The worst day where packets are real
- [whole-network](whole-network.md): The whole network on separate machines
- [half-network](half-network.md): Half of that network on one machine, change by change
- [separate-machines](separate-machines.md): Fifteen minutes of faults on separate machines
- [late-erasure-on-nine-nodes](late-erasure-on-nine-nodes.md): Which servers erase late on nine small nodes

## Keys and privacy

- [door](door.md): One door for bodies and private facts
- [private-channels](private-channels.md): A log for each private channel, which the host keeps level with its group
- [reports-and-reasons](reports-and-reasons.md): Reports across servers, and the reason for a ban
- [home-door](home-door.md): Who may read a shared view
- [host-keys](host-keys.md): Replacing the host's key
- [proof-keys](proof-keys.md): A key for proofs that no disk holds
- [who-answers](who-answers.md): Who answers at an address
- [revoked-readers](revoked-readers.md): What a revoked device or relay could still learn
- [safe-defaults](safe-defaults.md): What happens to someone who reads no warning

## Disasters and operations

- [disasters](disasters.md): Backups, recovery and the operator's orders
- [following-backup](following-backup.md): A backup that follows the cluster
- [after-a-disaster](after-a-disaster.md): Bringing edits back after a loss
- [ranking](ranking.md): Ranking the edits that return after a loss
- [twins](twins.md): An edit that returns beside its copy
- [lost-waits](lost-waits.md): Waiting for lost edits
- [seal](seal.md): Sealing a group after a loss
- [limits-tried-again](limits-tried-again.md): Proposed fixes for limits after a disaster, and why they fail
- [whom-the-root-key-confirms](whom-the-root-key-confirms.md): Which devices a server confirms unasked, and a browser's report
- [vouching](vouching.md): Who reads and writes after a loss
- [checking-vouches-and-search](checking-vouches-and-search.md): An outside trial of vouching, relays' passes, search and backups
- [kept-proofs](kept-proofs.md): Keeping a proof of a loss until the host has had it
- [refill](refill.md): Getting texts back after a disaster
- [lasting-orders](lasting-orders.md): Purges and suspensions that outlast a disaster
- [upgrades](upgrades.md): Hosts and members on different releases
- [bots](bots.md): The local API's schema, limited tokens, and plain fields in `follow`
- [upgrade-command](upgrade-command.md): Restarting all nodes together with a new program
- [checking-private-channels](checking-private-channels.md): Trying to read private channels and reports from outside
- [checking-a-large-community](checking-a-large-community.md): 2,000 members and 50,000 posts, compared with a model
- [tickets](tickets.md): Ending the wait after a clean reboot beside a dead node
- [limits-reviewed](limits-reviewed.md): Five known issues that no system can fix
- [limits-and-status](limits-and-status.md): Limits on clients, and the status page
- [directives-on-the-communitys-server](directives-on-the-communitys-server.md): Purges and suspensions on a community's own pages

## The personal server

- [personal-server](personal-server.md): The personal server
- [home-erasure](home-erasure.md): Erasing on the owner's own server
- [search-index](search-index.md): An index that finds parts of words and can be erased
- [home-parts](home-parts.md): Making the personal server's parts depend one way
- [view-parts](view-parts.md): Storing a view in parts, and one bound on memory
- [shared-syncs](shared-syncs.md): One member's writes, and the other slow calls of a personal server
- [sending-again](sending-again.md): Sending a rejected edit again
- [own-posts](own-posts.md): Finding one's own posts in a group that one cannot read
- [peer-sync](peer-sync.md): How two personal servers find what differs
- [carriers](carriers.md): Carrying a fellow member's edits
- [photo-metadata](photo-metadata.md): Removing a photo's position
- [a-group-and-its-logs](a-group-and-its-logs.md): A group and its private logs as one thing
- [restored-servers](restored-servers.md): What a restored personal server may say
- [long-outboxes](long-outboxes.md): An outbox of many thousands of edits
- [fetching-own-edits](fetching-own-edits.md): Fetching a member's own edits from the host

## The web app

- [web-app](web-app.md): Why the server renders every page
- [browser-sessions](browser-sessions.md): Browser sessions and a stopped server's port
- [joining-by-a-link](joining-by-a-link.md): Joining from a link
- [personal-server-backups](personal-server-backups.md): Backing up a shared personal server, and coming back by phrase
- [one-command-host](one-command-host.md): Hosting a community with one command
- [forms-and-drafts](forms-and-drafts.md): Forms, drafts and sending again
- [late-pages](late-pages.md): A page that comes late
- [read-marks](read-marks.md): Read marks, and what counts as the same text
- [others-text](others-text.md): Bounding the work on other members' text
- [reports-and-notifications](reports-and-notifications.md): Reports and notifications
- [announcements](announcements.md): Announcements, and what each channel notifies of

## Testing and building

- [checking](checking.md): Checking the promises from outside
- [checking-the-journal](checking-the-journal.md): Checking the journal of texts from outside
- [checking-the-stories](checking-the-stories.md): The stories of faults, once more
- [stricter-tests](stricter-tests.md): Making four tests strict again, and a review of steering's wire form
- [checking-0.3.0-changes](checking-0.3.0-changes.md): Trying to break the last changes before 0.3.0, and reviewing their tests
- [checking-rules-7](checking-rules-7.md): Checking version 7 of the rules from outside
- [checking-the-beat](checking-the-beat.md): Checking early decisions and the rewind from outside
- [checking-sends-and-texts](checking-sends-and-texts.md): Checking the shortcut for sends, and the syncs of texts
- [checking-after-tickets](checking-after-tickets.md): Checking the promises after tickets and the upgrade command
- [checking-0.3.0](checking-0.3.0.md): Checking the promises on the released code, and the run that failed
- [checking-overload-changes](checking-overload-changes.md): Reading the last changes for overload, and their tests
- [checking-relays](checking-relays.md): Checking what relays answer and keep
- [checking-tickets-upgrade-and-tokens](checking-tickets-upgrade-and-tokens.md): Checking those, and the operators' pages, from outside
- [checking-as-a-newcomer](checking-as-a-newcomer.md): From the package to a first post, and back from a loss, by the manual alone
- [checking-what-reaches-a-node](checking-what-reaches-a-node.md): Checking witnesses, shared rounds and fewer proofs from outside
- [pairs](pairs.md): Members' records through random sequences of events
- [promises-seal-and-overload](promises-seal-and-overload.md): Checking the seal and the overload work from outside
- [simulator](simulator.md): The simulator, and what it found
- [simulated-overloads](simulated-overloads.md): Simulating an overload
- [checking-the-first-fixes](checking-the-first-fixes.md): What testers found in 0.3.0 and in the fixes after it
- [checking-the-second-fixes](checking-the-second-fixes.md): What testers found after the speed work, and in the fixes for that
- [changed-tests-after-0.3.0](changed-tests-after-0.3.0.md): Whether the tests that changed since are as strict
- [changed-tests](changed-tests.md): A review of the tests that changed after 9996345b
- [one-pool](one-pool.md): All tests in one pool
- [link-time](link-time.md): Thin or fat link-time optimisation
- [layers](layers.md): Imports that run one way

## The load tool

- [load-tool](load-tool.md): Who plans and sends the operations
- [instruments](instruments.md): Making the load tool tell the truth
- [load-reports](load-reports.md): What a load run reports when it goes badly
- [crowd](crowd.md): Thousands of readers on few cores
- [tool-share](tool-share.md): The load tool's share of the worst day
- [tool-delays](tool-delays.md): The load tool's own delays
- [simulated-homes](simulated-homes.md): Simulated personal servers that run the real one's code
- [counting-texts](counting-texts.md): Counting texts on the disks
- [network-faults](network-faults.md): Dead machines and thin networks on one machine
- [fleet](fleet.md): One command for a run on several machines
- [sizing](sizing.md): What each kind of load costs, for an operator

## Measurements

- [peers](peers.md): Comparing fairly with other systems
- [baseline](baseline.md): The first commit that ran the main workloads
- [before-front](before-front.md): The figures before the work on overload
- [performance-0.1.0](performance-0.1.0.md): The figures that 0.1.0 was released with
- [performance-before-0.2.0](performance-before-0.2.0.md): Figures from between 0.1.0 and 0.2.0
- [past-runs](past-runs.md): Timings of earlier commits
- [overload-runs](overload-runs.md): Every run of the overloads after the last fixes
- [release-0.3.0](release-0.3.0.md): Checking old data, the package and `cargo install` before 0.3.0
- [release-notes](release-notes.md): The long notes of three releases
