//! Real machines with many busy shards, on disks that make few syncs a second.

use hearth_replica::machine::Command;
use hearth_replica::{NodeId, ShardId};
use hearth_sim::{Cluster, Outcome, Server, Settings};

use crate::{A, B, C};

const SHARDS: u16 = 32;
const SYNC_MS: u64 = 100;

/// Its shards log 8 checkpoints a second, and a slow disk makes 10 syncs.
fn cluster(log_bytes: u64) -> Cluster<Server> {
    let mut settings = Settings::small(3);
    settings.shards = SHARDS;
    settings.config.checkpoint_ms = 4_000;
    settings.config.cache_bytes = 1 << 20;
    (settings.config.log_bytes, settings.config.lagging_log_bytes) = (log_bytes, log_bytes);
    Cluster::new(settings, 1)
}

fn propose(cluster: &mut Cluster<Server>, shard: ShardId) -> Option<u64> {
    let leader = cluster.view(B)?.route(shard).leader?;
    let command = Command::encode(cluster.now_ms(), 0, true, []);
    cluster.propose(leader, shard, command)
}

/// Gives each shard a command a second, and says how many of them are answered a second after the last.
fn chatter(cluster: &mut Cluster<Server>, seconds: u64) -> u64 {
    let mut tokens = Vec::new();
    for turn in 0..seconds * u64::from(SHARDS) {
        tokens.extend(propose(cluster, ShardId(turn as u16 % SHARDS)));
        cluster.wait(1_000 / u64::from(SHARDS));
    }
    cluster.wait(1_000);
    let is_saved = |it: &&u64| matches!(cluster.outcome(**it), Some(Outcome::At(_)));
    tokens.iter().filter(is_saved).count() as u64
}

fn terms(cluster: &Cluster<Server>) -> u64 {
    let status = cluster.view(B).unwrap().status();
    status.values().map(|it| it.term).sum()
}

fn is_well(cluster: &Cluster<Server>, id: NodeId) -> bool {
    let view = cluster.view(id).unwrap();
    view.is_ready() && !view.is_behind() && !view.is_held_up()
}

#[test]
fn a_node_with_a_slow_disk_keeps_up_and_can_stand_in_for_one_that_dies() {
    let cluster = &mut cluster(1 << 20);
    cluster.set_sync_ms(C, SYNC_MS);
    chatter(cluster, 30);
    assert!(is_well(cluster, C));
    cluster.kill(A);
    cluster.wait(3_000);
    assert_eq!(chatter(cluster, 2), 2 * u64::from(SHARDS));
}

#[test]
fn nodes_whose_disks_are_all_slow_stay_ready_and_keep_their_leads() {
    let cluster = &mut cluster(1 << 20);
    cluster.wait(5_000);
    for id in cluster.ids() {
        cluster.set_sync_ms(id, 3 * SYNC_MS);
    }
    let before = terms(cluster);
    for _ in 0..10 {
        chatter(cluster, 3);
        assert!(cluster.ids().into_iter().all(|id| is_well(cluster, id)));
    }
    assert_eq!(terms(cluster), before);
}

#[test]
fn busy_nodes_with_slow_disks_hold_no_elections_once_a_cut_is_mended_or_a_node_has_handed_over() {
    for is_cut in [true, false] {
        let cluster = &mut cluster(1 << 20);
        cluster.wait(5_000);
        for id in cluster.ids() {
            cluster.set_sync_ms(id, 6 * SYNC_MS);
        }
        chatter(cluster, 5);
        let before = terms(cluster);
        match is_cut {
            true => cluster.isolate(A),
            false => cluster.consensus(A).unwrap().hand_over(),
        }
        chatter(cluster, 10);
        let after = terms(cluster);
        // It led a third of them, and a few votes may be split.
        assert!(
            after - before < u64::from(SHARDS),
            "{is_cut} {before} {after}"
        );
        cluster.mend_cuts();
        for _ in 0..40 * u64::from(SHARDS) {
            let shard = ShardId(cluster.now_ms() as u16 % SHARDS);
            propose(cluster, shard);
            cluster.wait(31);
        }
        assert_eq!(terms(cluster), after);
    }
}

#[test]
fn a_node_that_restarts_on_a_slow_disk_reads_many_shards_items_with_each_write() {
    let mut settings = Settings::small(3);
    settings.shards = SHARDS;
    settings.config = Default::default();
    let cluster = &mut crate::Cluster::new(settings, 1);
    // It has all of these to replay.
    cluster.machine(C).unwrap().is_hung = true;
    let chatter = |cluster: &mut crate::Cluster, seconds: u64| {
        for turn in 0..seconds * 100 {
            let shard = ShardId(turn as u16 % SHARDS);
            crate::leader(cluster, B, shard).map(|id| cluster.propose(id, shard, "busy".into()));
            cluster.wait(10);
        }
    };
    chatter(cluster, 30);
    cluster.kill(C);
    cluster.set_sync_ms(C, 6 * SYNC_MS);
    cluster.start(C);
    chatter(cluster, 15);
    assert!(!cluster.view(C).unwrap().is_behind());
}

#[test]
fn a_disk_is_stalled_when_it_stores_nothing_and_not_when_its_queue_is_long() {
    let mut settings = Settings::small(3);
    settings.shards = SHARDS;
    let mut cluster = crate::Cluster::new(settings, 1);
    for is_hung in [false, true] {
        cluster.machine(C).unwrap().is_hung = true;
        for shard in cluster.shards() {
            let leader = crate::leader(&cluster, B, shard).unwrap();
            cluster.propose(leader, shard, "one for each".into());
        }
        let mut was_held_up = false;
        // It stores about one checkpoint a second.
        for _ in 0..20 {
            cluster.wait(1_000);
            cluster.machine(C).unwrap().is_hung = is_hung;
            cluster.wait(5);
            cluster.machine(C).unwrap().is_hung = true;
            was_held_up |= cluster.view(C).unwrap().is_held_up();
        }
        assert_eq!(was_held_up, is_hung);
    }
}

#[test]
fn a_node_that_was_away_or_emptied_gains_on_others_whose_disks_are_as_slow() {
    for is_emptied in [false, true] {
        let cluster = &mut cluster(if is_emptied { 32 << 10 } else { 1 << 20 });
        for id in cluster.ids() {
            cluster.set_sync_ms(id, SYNC_MS);
        }
        cluster.kill(C);
        chatter(cluster, 30);
        if is_emptied {
            cluster.swap_disk(C, Default::default());
        }
        cluster.start(C);
        chatter(cluster, 25);
        assert!(is_well(cluster, C), "emptied: {is_emptied}");
        assert_eq!(cluster.summary().snapshots >= SHARDS.into(), is_emptied);
    }
}

/// Proposes to every shard that has a leader, and gives the tokens.
fn propose_to_all(cluster: &mut crate::Cluster) -> Vec<u64> {
    let propose = |shard| {
        let leader = crate::leader(cluster, B, ShardId(shard))?;
        cluster.propose(leader, ShardId(shard), "one for each".into())
    };
    (0..SHARDS).filter_map(propose).collect()
}

fn are_saved(cluster: &crate::Cluster, tokens: &[u64]) -> bool {
    (tokens.iter()).all(|it| matches!(cluster.outcome(*it), Some(Outcome::At(_))))
}

#[test]
fn a_quick_node_waits_for_the_slow_disk_that_its_majority_needs() {
    for (seed, job_ms) in (0..6).zip([800, 1_500, 3_000].into_iter().cycle()) {
        let mut settings = Settings::small(3);
        settings.shards = SHARDS;
        settings.config = Default::default();
        let cluster = &mut crate::Cluster::new(settings, seed);
        cluster.set_least_job_ms(C, job_ms);
        for _ in 0..20 {
            propose_to_all(cluster);
            cluster.wait(1_000);
        }
        cluster.kill(A);
        // A pre-vote and a vote each wait for the job that is running, and for their own.
        cluster.wait(1_000 + 4 * job_ms);
        let mut tokens = Vec::new();
        for _ in 0..10 {
            tokens.extend(propose_to_all(cluster));
            cluster.wait(job_ms);
        }
        cluster.wait(5 * job_ms);
        assert_eq!(tokens.len(), 10 * usize::from(SHARDS), "seed {seed}");
        assert!(are_saved(cluster, &tokens), "seed {seed}");
    }
}

#[test]
fn leaders_stay_and_refuse_nothing_while_every_write_of_every_log_takes_twelve_seconds() {
    const JOB_MS: u64 = 12_000;
    let mut settings = Settings::small(3);
    settings.shards = SHARDS;
    settings.config = Default::default();
    let cluster = &mut crate::Cluster::new(settings, 1);
    cluster.wait(5_000);
    // They are out of step, so one is always near the start of a write.
    for id in cluster.ids() {
        cluster.set_least_job_ms(id, JOB_MS + 700 * u64::from(id.0));
    }
    let chatter = |cluster: &mut crate::Cluster| {
        let mut tokens = Vec::new();
        for _ in 0..12 {
            tokens.extend(propose_to_all(cluster));
            cluster.wait(JOB_MS);
        }
        tokens
    };
    chatter(cluster);
    let terms = |cluster: &crate::Cluster| {
        let status = cluster.view(B).unwrap().status();
        Vec::from_iter(status.values().map(|it| it.term))
    };
    let (before, tokens) = (terms(cluster), chatter(cluster));
    cluster.wait(5 * JOB_MS);
    assert_eq!(terms(cluster), before);
    assert_eq!(tokens.len(), 12 * usize::from(SHARDS));
    assert!(are_saved(cluster, &tokens));
}

#[test]
fn a_leader_keeps_its_log_for_a_slow_node_that_is_still_taking_in_its_snapshot() {
    let cluster = &mut crate::cluster(3);
    let chatter = |cluster: &mut crate::Cluster, seconds: u64| {
        for _ in 0..seconds * 20 {
            cluster.propose(A, crate::SHARD, vec![7; 1_000].into());
            cluster.wait(50);
        }
    };
    cluster.kill(C);
    chatter(cluster, 10);
    cluster.set_least_job_ms(C, 2_500);
    cluster.start(C);
    cluster.machine(C).unwrap().is_hung = true;
    // The log's budget lasts for four seconds, and the snapshot takes longer to store.
    chatter(cluster, 15);
    cluster.set_least_job_ms(C, 1);
    cluster.machine(C).unwrap().is_hung = false;
    chatter(cluster, 20);
    assert!(is_level(cluster, C));
    assert_eq!(cluster.summary().snapshots, 1);
}

fn is_level(cluster: &crate::Cluster, id: NodeId) -> bool {
    let view = cluster.view(id).unwrap();
    view.is_ready() && !view.is_behind()
}

#[test]
fn a_survey_after_a_power_cut_waits_for_a_slow_voter() {
    for (seed, job_ms) in (0..6).zip([1_000, 2_000, 3_000].into_iter().cycle()) {
        let cluster = &mut crate::Cluster::new(Settings::small(3), seed);
        cluster.set_least_job_ms(B, job_ms);
        crate::write(cluster, A);
        cluster
            .ids()
            .into_iter()
            .for_each(|id| cluster.cut_power(id));
        cluster.ids().into_iter().for_each(|id| cluster.start(id));
        let began_ms = cluster.now_ms();
        crate::write(cluster, A);
        let took_ms = cluster.now_ms() - began_ms;
        assert!(took_ms < 12 * job_ms, "seed {seed}: {took_ms} ms");
    }
}

#[test]
fn a_leader_waits_for_a_slow_voter_to_let_an_emptied_node_back_in() {
    for (seed, job_ms) in (0..).zip([1_000, 2_000, 4_000]) {
        let cluster = &mut crate::Cluster::new(Settings::small(3), seed);
        cluster.set_least_job_ms(B, job_ms);
        for _ in 0..20 {
            crate::write(cluster, A);
            cluster.wait(job_ms / 3);
        }
        let term = crate::status(cluster, A).term;
        cluster.kill(C);
        cluster.swap_disk(C, Default::default());
        cluster.start(C);
        crate::write(cluster, A);
        cluster.wait_until("it votes", |it| crate::answers(it, C));
        assert_eq!(crate::status(cluster, A).term, term, "seed {seed}");
    }
}
