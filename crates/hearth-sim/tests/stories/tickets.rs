//! Nodes that stop cleanly beside an absent one, and images of their machines.

use hearth_store::disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::catalog::{five_nodes_with_three_replicas, place};
use super::forgetting::leave_bare_majority;
use super::reboots::go_on_once_asked;
use super::*;

/// For how long a holder keeps a ticket.
const LAPSE_MS: u64 = 10 * 60_000;

/// The data and the credentials of B's machine.
struct Image(MemoryDisk, MemoryDisk);

impl Image {
    fn take(cluster: &mut Cluster) -> Self {
        Self(cluster.disk(B).image(), cluster.credentials(B).image())
    }

    fn put_back(&self, cluster: &mut Cluster) {
        cluster.cut_power(B);
        cluster.swap_disk(B, self.0.image());
        *cluster.credentials(B) = self.1.image();
    }
}

fn stop(cluster: &mut Cluster, id: NodeId) {
    cluster.consensus(id).unwrap().hand_over();
    cluster.wait(200);
    cluster.wait_until("it may stop", |it| it.consensus(id).unwrap().leave_ticket());
    cluster.kill(id);
}

fn shut_down(cluster: &mut Cluster, id: NodeId) {
    stop(cluster, id);
    cluster.cut_power(id);
}

#[test]
fn a_clean_reboot_needs_nobody_who_is_away() {
    with_3_and_5(|cluster| {
        leave_bare_majority(cluster);
        for id in [B, B, A, B, A] {
            let index = write(cluster, A);
            shut_down(cluster, id);
            cluster.start(id);
            assert!(write(cluster, id) > index);
        }
    });
}

#[test]
fn a_clean_reboot_keeps_the_votes_in_shards_with_different_peers_and_with_none() {
    for placement in [&[1, 2, 3][..], &[2, 3, 4], &[2]] {
        let cluster = &mut five_nodes_with_three_replicas();
        super::catalog::start_move(cluster, SHARD, placement);
        place(cluster, ShardId(1), [2, 3, 5]);
        converge(cluster);
        cluster.kill(C);
        let index = write(cluster, B);
        cluster.wait(3_000);
        shut_down(cluster, B);
        cluster.start(B);
        assert!(write(cluster, B) > index);
        converge(cluster);
    }
}

/// Twelve nodes, of which most share no shard with A, and seldom speak to it. Gives a peer replica of A's, and a far node.
fn large_cluster() -> (Cluster, NodeId, NodeId) {
    let cluster = super::neighbours::idle(12);
    let placements = cluster.view(A).unwrap().catalog().placements();
    let shared = || placements.values().filter(|it| it.nodes.contains(&A));
    let is_far = |id: &NodeId| !shared().any(|it| it.nodes.contains(id));
    let far = cluster.ids().into_iter().find(is_far).unwrap();
    let peer = placements[&SHARD].nodes[1];
    (cluster, peer, far)
}

#[test]
fn a_clean_reboot_needs_nobody_who_is_away_in_a_large_cluster_too() {
    let (mut cluster, dead, _) = large_cluster();
    cluster.cut_power(dead);
    let index = write(&mut cluster, A);
    cluster.wait(12_000);
    shut_down(&mut cluster, A);
    cluster.start(A);
    assert!(write(&mut cluster, A) > index);
}

/// Those could save a revocation in a shard of their own, and count another start of A among the nodes that have it.
#[test]
fn no_ticket_is_granted_without_the_nodes_that_share_no_shard_with_its_owner() {
    for was_dead_at_stop in [false, true] {
        let (mut cluster, dead, far) = large_cluster();
        cluster.kill(dead);
        if was_dead_at_stop {
            cluster.kill(far);
        }
        write(&mut cluster, A);
        shut_down(&mut cluster, A);
        cluster.isolate(far);
        cluster.start(A);
        cluster.wait(15_000);
        assert!(cluster.view(A).unwrap().awaited_nodes().contains(&dead));
    }
}

#[test]
fn a_ticket_outlasts_starts_that_reach_no_holder() {
    let cluster = &mut cluster(3);
    leave_bare_majority(cluster);
    shut_down(cluster, B);
    cluster.isolate(B);
    for end in [Cluster::kill, Cluster::cut_power, Cluster::kill] {
        cluster.start(B);
        cluster.wait(5_000);
        assert_eq!(cluster.view(B).unwrap().awaited_nodes(), [A].into());
        end(cluster, B);
    }
    cluster.mend_cuts();
    cluster.start(B);
    write(cluster, B);
}

#[test]
fn a_node_acknowledges_nothing_after_its_ticket() {
    let cluster = &mut cluster(3);
    leave_bare_majority(cluster);
    cluster.wait_until("it may stop", |it| it.consensus(B).unwrap().leave_ticket());
    let token = cluster.propose(A, SHARD, "too late".into()).unwrap();
    cluster.wait(5_000);
    assert!(!matches!(cluster.outcome(token), Some(Outcome::At(_))));
}

/// The holder is cut off in the moment of its grant, so that it remembers nothing else against the image.
#[test]
fn a_ticket_is_not_granted_again_to_an_image_of_the_start_that_claimed_it() {
    let cluster = &mut cluster(3);
    leave_bare_majority(cluster);
    shut_down(cluster, B);
    cluster.isolate(B);
    cluster.start(B);
    cluster.wait(1_000);
    let image = Image::take(cluster);
    cluster.mend_cuts();
    cluster.wait_until("it is granted", |it| !it.view(B).unwrap().has_ticket());
    cluster.isolate(A);
    cluster.start(C);
    let index = write(cluster, B);
    cluster.kill(C);
    image.put_back(cluster);
    cluster.mend_cuts();
    cluster.start(B);
    assert_stopped(cluster, &[A, B]);
    cluster.heal();
    assert!(write(cluster, A) > index);
}

#[test]
fn a_ticket_is_void_once_it_has_lapsed_or_a_holder_has_restarted_or_heard_the_absent_node() {
    let events: [fn(&mut Cluster); 3] = [
        |cluster| cluster.wait(LAPSE_MS),
        |cluster| {
            cluster.kill(A);
            cluster.start(A);
        },
        |cluster| {
            cluster.start(C);
            cluster.wait(100);
            cluster.kill(C);
        },
    ];
    for event in events {
        let cluster = &mut cluster(3);
        leave_bare_majority(cluster);
        shut_down(cluster, B);
        event(cluster);
        cluster.start(B);
        assert_stopped(cluster, &[A, B]);
        assert_eq!(cluster.view(B).unwrap().awaited_nodes(), [C].into());
        cluster.start(C);
        write(cluster, B);
    }
}

#[test]
fn a_restart_needs_no_grant() {
    let cluster = &mut cluster(3);
    leave_bare_majority(cluster);
    stop(cluster, B);
    cluster.kill(A);
    [A, B].into_iter().for_each(|id| cluster.start(id));
    write(cluster, B);
}

#[test]
fn a_restart_waits_for_a_silent_holder_until_the_ticket_has_lapsed() {
    let cluster = &mut cluster(3);
    leave_bare_majority(cluster);
    stop(cluster, B);
    let image = Image::take(cluster);
    cluster.isolate(A);
    [B, C].into_iter().for_each(|id| cluster.start(id));
    assert_stopped(cluster, &[B, C]);
    cluster.wait(LAPSE_MS);
    let index = write(cluster, B);
    cluster.kill(C);
    image.put_back(cluster);
    // Nor does a restart of the process confirm the image.
    cluster.start(B);
    cluster.wait(1_000);
    cluster.kill(B);
    cluster.mend_cuts();
    cluster.start(B);
    assert_stopped(cluster, &[A, B]);
    cluster.heal();
    assert!(write(cluster, A) > index);
}

#[test]
fn the_operator_can_go_on_or_recover_without_a_holder() {
    for (end, recovers) in [stop, shut_down]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let cluster = &mut cluster(3);
        leave_bare_majority(cluster);
        let index = write(cluster, A);
        end(cluster, B);
        cluster.kill(A);
        cluster.start(B);
        if recovers {
            for id in [A, C] {
                cluster.swap_disk(id, Default::default());
            }
            cluster.heal();
            cluster.isolate(A);
            cluster.wait(5_000);
            cluster.start_epoch(B);
        } else {
            cluster.start(C);
            cluster.wait(5_000);
            go_on_once_asked(cluster);
            for _ in 0..20 {
                cluster.wait(200);
                cluster.go_on();
            }
        }
        assert!(write(cluster, B) > index);
        converge(cluster);
    }
}

#[test]
fn nodes_that_stop_one_after_another_leave_no_tickets_that_delay_their_start() {
    let cluster = &mut cluster(3);
    [C, B, A].into_iter().for_each(|id| stop(cluster, id));
    [C, B].into_iter().for_each(|id| cluster.start(id));
    write(cluster, B);
}

/// B stops under load beside the dead C, and starts again. An image is taken at each millisecond of that. B then
/// saves with A, or tries to with C, and the image meets whichever of them lacks that.
#[test]
fn no_image_from_any_point_of_a_stop_and_a_start_loses_a_write() {
    const START_MS: u64 = 40;
    let ends = [Cluster::kill, Cluster::cut_power];
    let cases = ends.into_iter().flat_map(|end| [(end, A, C), (end, C, A)]);
    for ((end, partner, other), at_ms) in cases.flat_map(|it| (0..80).map(move |at| (it, at))) {
        let cluster = &mut Cluster::new(Settings::small(3), at_ms);
        leave_bare_majority(cluster);
        let mut image = None;
        for now_ms in 0..=at_ms.max(START_MS) {
            if now_ms < START_MS {
                cluster.consensus(B).unwrap().leave_ticket();
            } else if now_ms == START_MS {
                assert!(cluster.consensus(B).unwrap().leave_ticket());
                end(cluster, B);
                if partner == C {
                    cluster.isolate(A);
                    cluster.start(C);
                }
                cluster.start(B);
            }
            if now_ms == at_ms {
                image = Some(Image::take(cluster));
            }
            cluster.propose(A, SHARD, "under load".into());
            cluster.step();
        }
        let mut index = 0;
        if partner == A {
            index = write(cluster, A);
        } else {
            write_everywhere(cluster, 6_000);
        }
        cluster.cut_power(partner);
        image.unwrap().put_back(cluster);
        cluster.mend_cuts();
        [other, B].into_iter().for_each(|id| cluster.start(id));
        write_everywhere(cluster, 6_000);
        cluster.heal();
        assert!(write(cluster, A) > index);
        converge(cluster);
    }
}

fn write_everywhere(cluster: &mut Cluster, for_ms: u64) {
    for _ in 0..for_ms.div_ceil(200) {
        for id in cluster.running() {
            cluster.propose(id, SHARD, format!("{id} at {}", cluster.now_ms()).into());
        }
        cluster.wait(for_ms.min(200));
    }
}

/// Only B goes back, to any of its images and any number of times. The oracle fails the story if that loses a write.
#[test]
fn no_order_of_stops_images_and_cuts_loses_a_write() {
    let seeds = std::env::var("TICKET_SEEDS").map_or(40, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let cluster = &mut Cluster::new(Settings::small(if seed % 4 == 0 { 5 } else { 3 }), seed);
        let mut images = vec![Image::take(cluster)];
        for _ in 0..8 {
            converge(cluster);
            let absent = leave_bare_majority(cluster);
            for _ in 0..rng.random_range(0..60) {
                cluster.consensus(B).unwrap().leave_ticket();
                write_everywhere(cluster, 1);
                images.extend(rng.random_ratio(1, 20).then(|| Image::take(cluster)));
            }
            cluster.kill(B);
            images.push(Image::take(cluster));
            for _ in 0..4 {
                cluster.mend_cuts();
                // Either the holders or those that were absent are out of reach.
                let is_holders_turn: bool = rng.random();
                for id in cluster.ids().into_iter().filter(|it| *it != B) {
                    match absent.contains(&id) == is_holders_turn {
                        true if rng.random_ratio(1, 6) => cluster.cut_power(id),
                        true => cluster.isolate(id),
                        false => cluster.start(id),
                    }
                }
                let newest = &images[images.len().saturating_sub(3)..];
                match rng.random_range(0..4) {
                    0 => cluster.kill(B),
                    1 => cluster.cut_power(B),
                    _ => newest.choose(rng).unwrap().put_back(cluster),
                }
                cluster.start(B);
                write_everywhere(cluster, *[8, 30, 5_000, 5_000].choose(rng).unwrap());
                images.extend(rng.random_ratio(1, 4).then(|| Image::take(cluster)));
            }
        }
        converge(cluster);
    }
}
