//! Real machines and clients, of which some machines decide wrongly. The workload's ledger checks
//! that every verdict, frame and view belongs to one log.

use std::collections::BTreeMap;

use bytes::Bytes;
use hearth_core::{GroupId, Hash, Seq};
use hearth_replica::NodeId;
use hearth_replica::consensus::{Mark, Refusal, ReplicaStatus, Report};
use hearth_replica::machine::Command;
use hearth_sim::{Cluster, Edits, Outcome, Server, Settings, Summary, Workload};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{A, B, C, SHARD};

type Bend = fn(&Bytes) -> Bytes;

/// Gives the right numbers, but other entries.
fn misdate(bytes: &Bytes) -> Bytes {
    let command = Command::decode(bytes).unwrap();
    let late_ms = command.admission.stamp.floor_ms + 3_600_000;
    Command::encode(late_ms, u16::MAX, true, command.runs())
}

/// Decides only some runs, and so gives those other numbers.
fn overlook(bytes: &Bytes) -> Bytes {
    let command = Command::decode(bytes).unwrap();
    let runs = command.runs().filter(|run| Hash::of(&[run]).0[0] >= 128);
    Command::encode(command.admission.stamp, u16::MAX, true, runs)
}

/// A replica that has applied every command may yet be found to have decided the last ones wrongly.
fn all_show_all(cluster: &Cluster<Server>) -> bool {
    cluster.ids().into_iter().all(|id| {
        let horizon = cluster.view(id).unwrap().horizon(SHARD);
        horizon.is_some_and(|it| it.applied >= cluster.applied(id, SHARD))
    })
}

struct Story {
    cluster: Cluster<Server>,
    edits: Edits,
    /// The root of each log that any node has let a reader see.
    served: BTreeMap<(GroupId, Seq), Hash>,
}

impl Story {
    fn new(nodes: u16, checkpoint_ms: u64) -> Self {
        Self::seeded(nodes, checkpoint_ms, 1)
    }

    fn seeded(nodes: u16, checkpoint_ms: u64, seed: u64) -> Self {
        let mut settings = Settings::small(nodes);
        settings.shards = 1;
        settings.config.checkpoint_ms = checkpoint_ms;
        settings.config.checkpoint_bytes = usize::MAX;
        let mut cluster = Cluster::new(settings, seed);
        let mut story = Self {
            edits: Edits::new(&mut cluster, StdRng::seed_from_u64(seed)),
            cluster,
            served: BTreeMap::new(),
        };
        story.pass(2_000);
        assert_eq!(story.cluster.view(A).unwrap().route(SHARD).leader, Some(A));
        story
    }

    fn bend(&mut self, id: NodeId, bend: Option<Bend>) {
        self.cluster.machine(id).unwrap().bend = bend;
    }

    fn restart(&mut self, id: NodeId, bend: Option<Bend>) {
        self.cluster.kill(id);
        self.cluster.start(id);
        self.bend(id, bend);
    }

    fn status(&self, id: NodeId) -> ReplicaStatus {
        self.cluster.view(id).unwrap().status()[&SHARD].clone()
    }

    /// Lets time pass under load, while reading every machine, even one that should not be asked.
    fn pass(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.edits.step(&mut self.cluster, true);
            self.cluster.step();
            self.cluster
                .running()
                .into_iter()
                .for_each(|id| self.read(id));
        }
    }

    fn read(&mut self, id: NodeId) {
        let machine = &self.cluster.machine_of(id).unwrap().machine;
        for &group in self.cluster.view(id).unwrap().catalog().groups().keys() {
            let Ok(reader) = machine.group(SHARD, group) else {
                continue;
            };
            let log = reader.view(&[], &[]).unwrap().log;
            let stored = reader
                .checkpoint(1)
                .unwrap()
                .map(|it| (it.seq, it.log_root));
            for (seq, root) in stored.into_iter().chain([(log.seq(), log.root())]) {
                let first = self.served.entry((group, seq)).or_insert(root);
                assert_eq!(*first, root, "two logs were served as of {seq}");
            }
        }
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let since_ms = self.cluster.now_ms();
        while !holds(self) {
            assert!(self.cluster.now_ms() - since_ms < 60_000, "never: {what}");
            self.pass(1);
        }
    }

    fn until_it_stops_answering(&mut self, id: NodeId) {
        self.until("the odd one stops answering", |it| {
            !it.cluster.view(id).unwrap().route(SHARD).answers
        });
    }

    /// Checks that nothing new is served for a while, though members write.
    fn stands_still(&mut self) {
        let served = self.served.len();
        self.pass(3_000);
        assert_eq!(self.served.len(), served);
    }

    /// Every edit gets its verdict, and every replica and view ends the same.
    fn end(self) {
        assert!(self.settle().snapshots > 0, "a copy was mended");
    }

    fn settle(mut self) -> Summary {
        self.cluster.wait_until("all agree", |cluster| {
            self.edits.step(cluster, false);
            self.edits.is_done(cluster) && cluster.has_converged() && all_show_all(cluster)
        });
        let machine = &self.cluster.machine_of(A).unwrap().machine;
        for (&(group, seq), root) in &self.served {
            let (_, entries) = machine
                .group(SHARD, group)
                .unwrap()
                .log(0, seq as usize)
                .unwrap();
            let mut log = hearth_core::proof::LogTree::default();
            entries.iter().for_each(|(_, bytes)| log.push(bytes));
            assert_eq!(log.root(), *root, "what was served as of {seq} is lost");
        }
        self.cluster.summary()
    }
}

#[test]
fn a_leader_or_follower_that_decides_wrongly_tells_nobody_and_is_mended() {
    for (nodes, odd, bend) in [
        (3, A, misdate as Bend),
        (3, B, overlook),
        (5, A, overlook),
        (5, B, misdate),
    ] {
        let mut story = Story::new(nodes, 300);
        story.bend(odd, Some(bend));
        story.until_it_stops_answering(odd);
        story.bend(odd, None);
        story.pass(1_000);
        story.end();
    }
}

#[test]
fn two_that_differ_wait_for_the_third_with_stale_reads_even_after_a_restart() {
    for (odd, bend) in [(A, overlook as Bend), (B, misdate)] {
        let mut story = Story::new(3, 300);
        story.cluster.kill(C);
        let last_index = story.status(A).last_index;
        story.bend(odd, Some(bend));
        story.cluster.machine(odd).unwrap().bend_after = last_index;
        for _ in 0..2 {
            story.until("both say so", |it| {
                let answers = |id| it.cluster.view(id).unwrap().route(SHARD).answers;
                [A, B]
                    .iter()
                    .all(|&id| it.status(id).disputed && answers(id))
            });
            story.stands_still();
            for id in [A, B] {
                let token = story.cluster.read(id, SHARD).unwrap();
                story.pass(10);
                let refused = Outcome::Refused(Refusal::NoMajority);
                assert_eq!(story.cluster.outcome(token), Some(refused));
            }
            story.restart(odd, Some(bend));
            story.cluster.machine(odd).unwrap().bend_after = last_index;
        }
        story.until("it differs again", |it| it.status(odd).disputed);
        story.bend(odd, None);
        story.cluster.start(C);
        story.pass(3_000);
        story.end();
    }
}

#[test]
fn one_that_stores_wrong_results_while_far_behind_never_serves_them() {
    let mut story = Story::new(3, 300);
    let flushed = story.status(C).flushed_index;
    story.cluster.kill(C);
    story.pass(1_500);
    // They forget the marks that the third would be checked by.
    story.restart(A, None);
    story.restart(B, None);
    story.cluster.start(C);
    story.bend(C, Some(misdate));
    let committed = story.status(C).last_index.max(flushed);
    story.until("it stores", |it| it.status(C).flushed_index > committed + 1);
    story.cluster.isolate(C);
    // It decides rightly from here on, but from a wrong state.
    story.restart(C, Some(Bytes::clone));
    story.pass(4_000);
    assert!(!story.cluster.view(C).unwrap().route(SHARD).answers);
    assert!(
        story
            .cluster
            .machine_of(C)
            .unwrap()
            .machine
            .snapshot(SHARD)
            .is_none()
    );
    story.cluster.heal();
    story.end();
}

#[test]
fn two_that_replay_wrongly_after_a_restart_do_not_outvote_what_was_told() {
    let mut story = Story::new(3, 30_000);
    story.cluster.isolate(A);
    for id in [B, C] {
        story.restart(id, Some(misdate));
    }
    story.until("they say so", |it| {
        it.status(B).disputed && it.status(C).disputed
    });
    story.stands_still();
    for id in [B, C] {
        story.bend(id, None);
    }
    story.cluster.heal();
    story.end();
}

#[test]
fn a_shard_halts_if_no_replica_can_reach_again_what_was_told() {
    let mut story = Story::new(3, 30_000);
    for id in [A, B, C] {
        story.restart(id, Some(misdate));
    }
    story.stands_still();
    for id in [A, B, C] {
        assert_eq!(story.cluster.view(id).unwrap().route(SHARD).leader, None);
    }
    story.cluster.start_epoch(A);
    story
        .cluster
        .wait_until("it is recovered", Cluster::has_converged);
}

#[test]
fn a_leader_whose_only_follower_cannot_apply_says_so_and_goes_on_with_the_third() {
    let mut story = Story::new(3, 300);
    story.cluster.kill(C);
    (story.cluster.consensus(A).unwrap()).report(SHARD, Report::Flawed(true));
    story.pass(500);
    (story.cluster.consensus(B).unwrap()).report(SHARD, Report::Damaged);
    story.until("it says so", |it| it.status(A).disputed);
    story.stands_still();
    story.cluster.start(C);
    story.until("it goes on", |it| !it.status(A).disputed);
    (story.cluster.consensus(A).unwrap()).report(SHARD, Report::Flawed(false));
    story.end();
}

#[test]
fn one_that_crashes_just_after_its_vote_gives_no_other_results_a_majority() {
    let mut story = Story::new(3, 30_000);
    story.cluster.kill(C);
    story.cluster.wait(500);
    story.read(A);
    let (last_index, served) = (story.status(A).last_index, story.served.len());
    story.until("more is served", |it| it.served.len() > served);
    story.cluster.isolate(A);
    for id in [B, C] {
        story.restart(id, Some(misdate));
        story.cluster.machine(id).unwrap().bend_after = last_index;
    }
    story.until("it says so", |it| it.status(B).disputed);
    story.stands_still();
    for id in [B, C] {
        story.restart(id, None);
    }
    story.cluster.heal();
    story.until("it goes on", |it| it.served.len() > served + 50);
}

/// Only a replica that has a checkpoint to go back to decides early.
fn after_a_checkpoint(nodes: u16, checkpoint_ms: u64, seed: u64) -> Story {
    let mut story = Story::seeded(nodes, checkpoint_ms, seed);
    story.until("all have a checkpoint", |it| {
        (it.cluster.ids().into_iter()).all(|id| it.status(id).flushed_index > 0)
    });
    story
}

#[test]
fn one_round_trip_commits_a_command_and_agrees_on_it() {
    let cluster = &mut crate::cluster(3);
    crate::write(cluster, A);
    cluster.wait(1_000);
    for id in [B, C] {
        cluster.set_lag_ms(A, id, 20);
    }
    let since_ms = cluster.now_ms();
    crate::try_write(cluster, A);
    assert!((20..40).contains(&(cluster.now_ms() - since_ms)));
}

#[test]
fn one_that_crashes_before_it_hears_of_a_commit_is_bound_by_its_early_vote() {
    let mut story = after_a_checkpoint(3, 8_000, 1);
    story.cluster.kill(C);
    story.cluster.set_lag_ms(A, B, 20);
    story.cluster.wait(500);
    story.read(A);
    let served = story.served.len();
    story.until("more is served", |it| it.served.len() > served);
    story.cluster.isolate(A);
    story.restart(B, Some(misdate));
    story.restart(C, Some(misdate));
    let known_index = story.status(B).commit_index;
    assert!(known_index < story.cluster.applied(A, SHARD));
    for id in [B, C] {
        story.cluster.machine(id).unwrap().bend_after = known_index;
    }
    story.until("it says so", |it| it.status(B).disputed);
    story.stands_still();
    for id in [B, C] {
        story.restart(id, None);
    }
    story.cluster.heal();
    story.until("it goes on", |it| it.served.len() > served + 50);
}

#[test]
fn replicas_whose_decided_commands_are_replaced_replay_the_log_and_need_no_snapshot() {
    for (nodes, cut_off) in [(3, &[A][..]), (5, &[A, B])] {
        let mut story = after_a_checkpoint(nodes, 3_000, 1);
        for id in story.cluster.ids() {
            for &other in cut_off.iter().filter(|_| !cut_off.contains(&id)) {
                story.cluster.cut(id, other);
                story.cluster.cut(other, id);
            }
        }
        story.until("the others go on", |it| {
            it.status(C).term > it.status(A).term
                && it.status(C).commit_index > it.status(A).commit_index + 3
        });
        let shown = story
            .cluster
            .view(A)
            .unwrap()
            .horizon(SHARD)
            .unwrap()
            .applied;
        story.cluster.heal();
        story.until_it_stops_answering(A);
        story.until("it answers again", |it| {
            it.cluster.view(A).unwrap().route(SHARD).answers
        });
        assert!(
            story
                .cluster
                .view(A)
                .unwrap()
                .horizon(SHARD)
                .unwrap()
                .applied
                >= shown
        );
        let summary = story.settle();
        assert_eq!(
            (summary.rewinds, summary.snapshots),
            (cut_off.len() as u64, 0)
        );
    }
}

/// The leader A is cut off over commands that it has decided, and has just heard from the next leader.
fn as_a_deposed_leader_returns(seed: u64) -> Story {
    let mut story = after_a_checkpoint(3, 8_000, seed);
    story.pass(1_000);
    // Each try that brings A no command is too short to cost it the lead.
    loop {
        let last_index = story.status(A).last_index;
        story.cluster.isolate(A);
        story.pass(40);
        if story.status(A).last_index > last_index {
            break;
        }
        story.cluster.mend_cuts();
        story.pass(100);
    }
    story.until("the others go on", |it| {
        it.status(C).term > it.status(A).term
            && it.status(C).commit_index > it.status(A).commit_index + 3
    });
    story.cluster.mend_cuts();
    story
}

/// The number of entries that A's machine lets anyone read, unless it refuses.
fn readable_on_a(story: &Story) -> Option<Seq> {
    let machine = &story.cluster.machine_of(A).unwrap().machine;
    let groups = story.cluster.view(A).unwrap().catalog().groups().keys();
    (groups.map(|it| machine.group(SHARD, *it).ok()?.head().ok())).sum()
}

#[test]
fn a_machine_that_replays_after_a_replaced_command_shows_no_less_than_before() {
    for seed in 1..=4 {
        let mut story = as_a_deposed_leader_returns(seed);
        let before = readable_on_a(&story).unwrap();
        for _ in 0..2_000 {
            story.pass(1);
            let now = readable_on_a(&story);
            assert!(
                now.is_none_or(|it| it >= before),
                "it showed {before} entries, and then {now:?}"
            );
        }
        assert_eq!(story.settle().rewinds, 1);
    }
}

#[test]
fn a_replica_that_is_cut_off_again_as_it_replays_goes_on_answering_from_what_it_had_shown() {
    for seed in 1..=4 {
        let mut story = as_a_deposed_leader_returns(seed);
        let before = readable_on_a(&story);
        story.until_it_stops_answering(A);
        story.cluster.isolate(A);
        story.until("it answers alone", |it| {
            it.cluster.view(A).unwrap().route(SHARD).answers
        });
        assert!(readable_on_a(&story) >= before);
        story.cluster.heal();
        assert!(story.settle().rewinds > 0);
    }
}

/// Leaders are cut off and replicas restarted, while one replica at a time decides wrongly.
fn change_leaders_over_decided_commands(seed: u64) -> Summary {
    let mut rng = StdRng::seed_from_u64(seed);
    let nodes = [3, 5][seed as usize % 2];
    let mut story = after_a_checkpoint(nodes, rng.random_range(300..3_000), seed);
    let odd = NodeId(rng.random_range(1..=nodes));
    for _ in 0..12 {
        let leader = story
            .cluster
            .view(odd)
            .unwrap()
            .route(SHARD)
            .leader
            .unwrap_or(A);
        let bend = [None, None, Some(misdate as Bend), Some(overlook)][rng.random_range(0..4)];
        story.bend(odd, bend.or(Some(Bytes::clone)));
        story.cluster.isolate(leader);
        story.pass(rng.random_range(1..900));
        story.cluster.mend_cuts();
        story.pass(rng.random_range(1..100));
        let id = NodeId(rng.random_range(1..=nodes));
        story.restart(id, (id == odd).then_some(Bytes::clone));
        story.pass(rng.random_range(1..1_500));
    }
    story.bend(odd, Some(Bytes::clone));
    story.cluster.heal();
    story.settle()
}

#[test]
fn one_log_is_served_while_leaders_change_over_decided_commands_and_a_replica_decides_wrongly() {
    // In seed 14 the odd replica is still wrong when the faults end. `HEARTH_SEEDS=A..B` tries others.
    let range = std::env::var("HEARTH_SEEDS").ok();
    let seeds = match range.as_ref().and_then(|it| it.split_once("..")) {
        Some((first, end)) => Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()),
        None => Vec::from_iter((0..6).chain([14])),
    };
    let runs = Vec::from_iter(seeds.into_iter().map(|seed| {
        std::panic::catch_unwind(|| change_leaders_over_decided_commands(seed))
            .unwrap_or_else(|_| panic!("seed {seed} failed"))
    }));
    assert!(runs.iter().any(|it| it.rewinds > 0 && it.snapshots > 0));
}

#[test]
fn a_state_whose_files_are_deleted_while_its_node_runs_outlasts_a_restart() {
    for nodes in [1, 3] {
        let mut story = Story::new(nodes, 300);
        for id in story.cluster.ids() {
            let paths = story.cluster.disk(id).paths();
            let is_state = |it: &&String| it.ends_with(".layer") || it.ends_with(".blocks");
            paths
                .iter()
                .filter(is_state)
                .for_each(|path| story.cluster.delete(id, path));
        }
        story.pass(3_000);
        for id in story.cluster.ids() {
            story.restart(id, None);
        }
        let served = story.served.len();
        story.until("it goes on", |it| it.served.len() > served + 50);
    }
}

fn let_the_sound_copy_prevail(cluster: &mut crate::Cluster) {
    crate::write(cluster, A);
    cluster.wait(1_000);
    cluster.isolate(C);
    // Each reports one more result, which the two reach without a group.
    let index = crate::status(cluster, A).last_index + 1;
    for id in [A, B, C] {
        let is_partial = id != C;
        let hash = Hash([is_partial.into(); 32]);
        let report = Report::Reached(Mark {
            index,
            hash,
            is_partial,
            detours: is_partial.into(),
        });
        cluster.consensus(id).unwrap().report(SHARD, report);
    }
    cluster.wait(1_000);
    cluster.mend_cuts();
    cluster.wait_until("the two give way", |it| {
        assert!(crate::answers(it, C), "the sound copy gave way");
        !crate::answers(it, A) && !crate::answers(it, B)
    });
}

#[test]
fn a_sound_copy_prevails_over_a_majority_that_has_stopped_a_group() {
    let_the_sound_copy_prevail(&mut crate::cluster(3));
}

#[test]
fn that_majority_goes_on_if_the_sound_copy_dies_before_it_has_given_its_state() {
    let cluster = &mut crate::cluster(3);
    let_the_sound_copy_prevail(cluster);
    cluster.kill(C);
    crate::write(cluster, A);
}

#[test]
fn copies_that_took_up_a_group_at_different_places_give_way_to_the_leaders() {
    let cluster = &mut crate::cluster(3);
    crate::write(cluster, A);
    cluster.wait(1_000);
    let index = crate::status(cluster, A).last_index + 1;
    for (id, way) in [(A, 1), (B, 2), (C, 0)] {
        let report = Report::Reached(Mark {
            index,
            hash: Hash([way; 32]),
            is_partial: false,
            detours: way.into(),
        });
        cluster.consensus(id).unwrap().report(SHARD, report);
    }
    let mut left = vec![B, C];
    cluster.wait_until("the two give way", |it| {
        assert!(crate::answers(it, A), "the leader gave way");
        left.retain(|id| crate::answers(it, *id));
        left.is_empty()
    });
}
