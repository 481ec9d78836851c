//! Where the balancer takes a cluster, if each move that it asks for takes one round.

use super::*;

struct World {
    catalog: Catalog,
    outlook: Outlook,
}

impl World {
    fn new(zones: &[&str], replicas: usize) -> Self {
        let (catalog, mut outlook) = (founded(zones, replicas), Outlook::default());
        let nodes = catalog.nodes().keys();
        outlook.nodes = nodes.map(|node| (*node, Health::Up)).collect();
        let mut world = Self { catalog, outlook };
        world.finish_moves();
        world
    }

    fn join(&mut self, zone: &str) -> NodeId {
        let node = NodeId(self.catalog.last_node().0 + 1);
        amend(
            &mut self.catalog,
            Amendment::Welcome(node, info(node, zone)),
        )
        .unwrap();
        self.outlook.nodes.insert(node, Health::Up);
        node
    }

    fn finish_moves(&mut self) {
        for (shard, placement) in self.catalog.placements() {
            let (voters, settled) = (placement.nodes.clone(), true);
            let progress = Progress {
                filled: voters.clone(),
                voters,
                settled,
                ..Progress::default()
            };
            self.outlook.shards.insert(*shard, progress);
        }
    }

    /// Starts a round's moves, and says how many replicas they copy.
    fn start_moves(&mut self) -> Option<usize> {
        let moves = balance(&self.catalog, &self.outlook);
        let mut copies = (!moves.is_empty()).then_some(0)?;
        for change in moves {
            let Change::Move(shard, placement, _) = &change else {
                panic!("{change:?}")
            };
            let progress = self.outlook.shards.get_mut(shard).unwrap();
            let nodes = placement.nodes.iter();
            copies += nodes.filter(|it| !progress.voters.contains(it)).count();
            progress.settled = false;
            assert!(self.catalog.lacks(&change), "{change:?}");
            self.catalog.apply(change);
        }
        Some(copies)
    }

    /// Goes on until nothing moves, and says how many replicas were copied.
    fn settle(&mut self) -> usize {
        let mut copies = 0;
        for _ in 0..500 {
            self.finish_moves();
            let started = self.start_moves();
            self.outlook.is_moving = started.is_some();
            match started {
                Some(more) => copies += more,
                None => return copies,
            }
        }
        panic!("the moves never end");
    }

    fn is_still(&self) -> bool {
        balance(&self.catalog, &self.outlook).is_empty()
    }

    fn held(&self, node: NodeId) -> usize {
        let placements = self.catalog.placements().values();
        placements.filter(|it| it.nodes.contains(&node)).count()
    }

    #[track_caller]
    fn assert_shares(&self, held: RangeInclusive<usize>, led: RangeInclusive<usize>) {
        for node in self.catalog.with_duty(Duty::Serving) {
            let placements = self.catalog.placements().values();
            let leads = placements.filter(|it| it.nodes[0] == node).count();
            let holds = self.held(node);
            assert!(held.contains(&holds), "{node} holds {holds}");
            assert!(led.contains(&leads), "{node} leads {leads}");
        }
    }

    fn led(&self, node: NodeId) -> usize {
        let placements = self.catalog.placements().values();
        placements.filter(|it| it.nodes[0] == node).count()
    }

    /// A shard's leader and reader.
    fn roles(&self, shard: ShardId) -> [NodeId; 2] {
        let nodes = &self.catalog.placements()[&shard].nodes;
        let reader = nodes
            .iter()
            .min_by_key(|it| reading_order(Some(nodes[0]), **it));
        [nodes[0], *reader.unwrap()]
    }

    /// Runs for so many seconds, in which a command takes each node `took_us`. Says how often a slowness changed.
    fn work(
        &mut self,
        samples: &mut Samples,
        seconds: u64,
        took_us: impl Fn(u64, NodeId) -> u64,
    ) -> usize {
        let second = |second| {
            let effort = |node: &NodeId| {
                let (commands, took_us) = (30, 30 * took_us(second, *node));
                (*node, Effort { commands, took_us })
            };
            let placements = self.catalog.placements().iter();
            let efforts =
                placements.map(|(shard, it)| (*shard, it.nodes.iter().map(effort).collect()));
            let changes = samples.take(&self.catalog, &efforts.collect());
            (changes.iter().cloned()).for_each(|it| self.catalog.apply(it));
            assert_eq!(self.settle(), 0);
            changes.len()
        };
        (0..seconds).map(second).sum()
    }

    fn is_in_three_zones(&self) -> bool {
        self.catalog.placements().values().all(|placement| {
            let nodes = placement.nodes.iter();
            let zones = nodes.map(|node| &self.catalog.nodes()[node].zone);
            zones.collect::<BTreeSet<_>>().len() == 3
        })
    }
}

#[test]
fn a_newly_founded_cluster_is_left_alone() {
    for (nodes, replicas) in [
        (1, 1),
        (2, 1),
        (3, 1),
        (3, 3),
        (4, 3),
        (5, 3),
        (5, 5),
        (7, 5),
    ] {
        let world = World::new(&vec![""; nodes], replicas);
        assert!(world.is_still(), "{nodes} nodes, {replicas} replicas");
    }
}

#[test]
fn nothing_moves_among_three_nodes_whatever_the_load_or_fault() {
    let mut world = World::new(&[""; 3], 3);
    world.outlook.loads = [0, 3, 6].map(|it| (ShardId(it), 50_000)).into();
    for health in [
        Health::Up,
        Health::Full,
        Health::Away(2),
        Health::Away(9999),
    ] {
        world.outlook.nodes.insert(NodeId(1), health);
        assert!(world.is_still(), "{health:?}");
    }
}

#[test]
fn three_nodes_grow_to_six_and_back_copying_no_more_than_they_must() {
    let mut world = World::new(&[""; 3], 3);
    let new = [(); 3].map(|()| world.join(""));
    let copies = world.settle();
    world.assert_shares(32..=33, 10..=12);
    assert_eq!(
        copies,
        new.iter().map(|node| world.held(*node)).sum::<usize>()
    );
    for node in new {
        amend(&mut world.catalog, Amendment::Assign(node, Duty::Draining)).unwrap();
    }
    assert_eq!(world.settle(), copies);
    world.assert_shares(65..=65, 21..=22);
}

#[test]
fn a_node_copies_only_a_few_shards_at_once() {
    let mut world = World::new(&[""; 3], 3);
    world.join("");
    assert_eq!(world.start_moves(), Some(4));
    assert_eq!(world.start_moves(), None);
}

#[test]
fn a_replica_that_moves_away_lends_until_its_successor_is_filled_or_it_dies() {
    for (replicas, dies) in [(1, false), (3, false), (3, true)] {
        let (mut world, old) = (World::new(&vec![""; replicas], replicas), NodeId(1));
        world.join("");
        amend(&mut world.catalog, Amendment::Assign(old, Duty::Draining)).unwrap();
        world.start_moves().unwrap();
        let (shard, settled) = (ShardId(0), false);
        let voters = world.catalog.placements()[&shard].nodes.clone();
        assert!(voters.len() == replicas && !voters.contains(&old));
        (world.outlook.shards).insert(
            shard,
            Progress {
                voters,
                settled,
                ..Progress::default()
            },
        );
        world.start_moves();
        assert_eq!(world.catalog.lenders(shard), [old]);
        match dies {
            true => drop(world.outlook.nodes.insert(old, Health::Away(10))),
            false => world.finish_moves(),
        }
        world.start_moves();
        assert_eq!(world.catalog.lenders(shard), []);
    }
}

#[test]
fn a_lender_with_the_only_cache_stays_until_that_is_copied_even_if_it_is_dead_and_leaving() {
    for (replicas, is_cached) in [(1, false), (1, true), (3, false), (3, true)] {
        let (mut world, old) = (World::new(&vec![""; replicas], replicas), NodeId(1));
        let shard = ShardId(0);
        world.catalog.policy.replicas = replicas;
        world.join("");
        amend(&mut world.catalog, Amendment::Assign(old, Duty::Draining)).unwrap();
        world.start_moves().unwrap();
        let is_needed = replicas == 1 || !is_cached;
        let steps = [
            (Health::Up, Duty::Draining, is_needed),
            (Health::Away(9999), Duty::Draining, is_needed),
            (Health::Away(60), Duty::Leaving, is_needed),
            (Health::Away(9999), Duty::Leaving, is_needed),
        ];
        for (health, duty, stays) in steps {
            // The newcomer has stopped copying, for lack of room or of its lender.
            world.finish_moves();
            let progress = world.outlook.shards.get_mut(&shard).unwrap();
            progress.filled.retain(|_| is_cached);
            progress.uncopied = vec![old];
            world.outlook.nodes.insert(old, health);
            amend(&mut world.catalog, Amendment::Assign(old, duty)).unwrap();
            world.start_moves();
            assert_eq!(world.catalog.lenders(shard) == [old], stays, "{health:?}");
        }
    }
}

#[test]
fn a_dead_replica_that_is_replaced_lends_unless_a_majority_has_caches() {
    for (filled, lenders) in [
        (vec![], vec![NodeId(1)]),
        (vec![NodeId(2)], vec![NodeId(1)]),
        (vec![NodeId(2), NodeId(3)], vec![]),
    ] {
        let (mut world, shard) = (World::new(&[""; 3], 3), ShardId(0));
        world.join("");
        world.outlook.nodes.insert(NodeId(1), Health::Away(9999));
        world.outlook.shards.get_mut(&shard).unwrap().filled = filled;
        world.start_moves();
        assert!(
            !world.catalog.placements()[&shard]
                .nodes
                .contains(&NodeId(1))
        );
        assert_eq!(world.catalog.lenders(shard), lenders);
    }
}

#[test]
fn a_dead_lender_holds_up_no_other_move_and_stays_through_it() {
    let (mut world, shard) = (World::new(&[""; 3], 3), ShardId(0));
    let (dead, drained) = (NodeId(1), NodeId(2));
    let carry_on = |world: &mut World| {
        for _ in 0..100 {
            for (shard, progress) in &mut world.outlook.shards {
                progress.filled.clear();
                progress.uncopied = world.catalog.lenders(*shard).to_vec();
                progress.uncopied.retain(|it| *it == dead);
            }
            world.start_moves();
            world.finish_moves();
        }
    };
    world.join("");
    world.outlook.nodes.insert(dead, Health::Away(9999));
    carry_on(&mut world);
    world.join("");
    let drain = Amendment::Assign(drained, Duty::Draining);
    amend(&mut world.catalog, drain).unwrap();
    carry_on(&mut world);
    assert_eq!(world.held(drained), 0);
    assert_eq!(world.catalog.lenders(shard), [dead]);
}

#[test]
fn a_node_lends_a_shard_that_is_given_up_until_it_is_removed() {
    let (mut world, lost) = (World::new(&[""; 3], 1), ShardId(7));
    let node = world.catalog.placements()[&lost].nodes[0];
    world.catalog.apply(Change::GiveUp(vec![lost]));
    world.outlook.shards.remove(&lost);
    for (duty, lenders) in [(Duty::Draining, vec![node]), (Duty::Leaving, vec![])] {
        amend(&mut world.catalog, Amendment::Assign(node, duty)).unwrap();
        for _ in 0..2 {
            for change in balance(&world.catalog, &world.outlook) {
                world.catalog.apply(change);
            }
            assert_ne!(world.catalog.placements()[&lost].nodes, [node]);
            assert_eq!(world.catalog.lenders(lost), lenders);
        }
    }
}

#[test]
fn shards_are_evened_out_beside_one_that_is_given_up() {
    let (mut world, lost) = (World::new(&[""; 3], 3), ShardId(7));
    world.join("");
    world.outlook.shards.remove(&lost);
    world.catalog.apply(Change::GiveUp(vec![lost]));
    assert_eq!(world.start_moves(), Some(4));
}

#[test]
fn a_node_whose_disk_may_return_is_given_no_only_copy() {
    let (mut world, lost) = (World::new(&[""; 3], 1), ShardId(7));
    let node = world.join("");
    let placement = Placement {
        version: 1,
        nodes: vec![node],
    };
    world.catalog.apply(Change::Place(lost, placement));
    world.catalog.apply(Change::GiveUp(vec![lost]));
    world.outlook.shards.remove(&lost);
    world.outlook.stand_ins.push(node);
    world.start_moves();
    assert_eq!(world.held(node), 1);
    amend(
        &mut world.catalog,
        Amendment::Assign(NodeId(1), Duty::Draining),
    )
    .unwrap();
    assert!(world.start_moves().is_some());
    assert_eq!(world.held(node), 1);
}

#[test]
fn evening_out_waits_for_a_surge_and_passes_over_shards_that_are_failing_over() {
    let (mut world, away) = (World::new(&[""; 3], 3), NodeId(2));
    world.join("");
    world.outlook.surge = true;
    assert!(world.is_still());
    world.outlook.surge = false;
    world.outlook.nodes.insert(away, Health::Away(3));
    assert!(world.is_still());
    world.outlook.nodes.insert(away, Health::Up);
    world.outlook.shards.remove(&ShardId(0));
    assert_eq!(world.start_moves(), Some(4));
    assert_eq!(world.catalog.placements()[&ShardId(0)].version, 0);

    let mut world = World::new(&[""; 6], 3);
    let (new, before) = (world.join(""), world.catalog.clone());
    world.outlook.nodes.insert(away, Health::Away(3));
    world.settle();
    assert!(world.held(new) >= 25);
    for (shard, was) in before.placements() {
        assert!(!was.nodes.contains(&away) || world.catalog.placements()[shard] == *was);
    }
}

#[test]
fn a_cluster_is_not_at_rest_while_a_surge_puts_moves_off_or_a_lead_has_yet_to_return() {
    let rests = |world: &World, usurper: Option<NodeId>| {
        let preferred = |shard| world.catalog.placements()[&shard].nodes[0];
        let leader_of = |shard| Some(preferred(shard)).filter(|it| it.0 != 2).or(usurper);
        is_at_rest(&world.catalog, &world.outlook, leader_of)
    };
    let (mut world, back) = (World::new(&[""; 3], 3), Some(NodeId(2)));
    world.outlook.surge = true;
    assert!(rests(&world, back));
    world.join("");
    assert!(world.is_still() && !rests(&world, back));
    world.outlook.surge = false;
    world.settle();
    assert!(rests(&world, back) && !rests(&world, Some(NodeId(1))));
    world.outlook.nodes.insert(NodeId(2), Health::Away(3));
    assert!(rests(&world, Some(NodeId(1))));
}

#[test]
fn one_node_grows_to_three_replicas_only_when_there_are_three_nodes() {
    let mut world = World::new(&[""], 1);
    world.join("");
    assert!(world.is_still());
    world.join("");
    assert_eq!(world.settle(), 2 * 65);
    world.assert_shares(65..=65, 21..=22);
}

#[test]
fn a_dead_node_is_replaced_after_the_delay_and_filled_again_if_it_returns() {
    let (mut world, dead) = (World::new(&[""; 4], 3), NodeId(2));
    let (delay_s, held) = (world.catalog.policy().replace_after_s, world.held(dead));
    world.outlook.nodes.insert(dead, Health::Away(delay_s - 1));
    assert!(world.is_still());
    world.outlook.nodes.insert(dead, Health::Away(delay_s));
    assert_eq!((world.settle(), world.held(dead)), (held, 0));
    world.outlook.nodes.insert(dead, Health::Up);
    world.settle();
    world.assert_shares(48..=49, 16..=17);
}

#[test]
fn a_move_is_called_off_if_its_target_goes_away_or_fills_up() {
    for health in [Health::Away(10), Health::Full] {
        let mut world = World::new(&[""; 3], 3);
        let new = world.join("");
        world.start_moves().unwrap();
        world.outlook.nodes.insert(new, health);
        assert_eq!((world.start_moves(), world.held(new)), (Some(0), 0));
    }
}

#[test]
fn fifty_nodes_spread_over_zones_lose_one_and_get_it_back() {
    let mut world = World::new(&["a"; 3], 3);
    for zone in ["b", "c", "a"].iter().cycle().take(47) {
        world.join(zone);
    }
    world.settle();
    assert!(world.is_in_three_zones());
    world.assert_shares(3..=5, 1..=2);
    let nodes = world.catalog.nodes().iter();
    let lost: Vec<_> = nodes
        .filter(|it| it.1.zone == "b")
        .map(|it| *it.0)
        .collect();
    let mut set = |health| {
        (world.outlook.nodes).extend(lost.iter().map(|node| (*node, health)));
        world.settle();
        lost.iter().map(|node| world.held(*node)).sum::<usize>()
    };
    assert_eq!((set(Health::Away(9999)), set(Health::Up)), (0, 65));
    assert!(world.is_in_three_zones());
}

#[test]
fn busy_shards_part_ways_and_then_stay_while_their_load_wavers() {
    let mut world = World::new(&[""; 6], 3);
    let nodes = |world: &World, shard| world.catalog.placements()[&ShardId(shard)].nodes.clone();
    let shared = |world: &World| {
        let (first, second) = (nodes(world, 0), nodes(world, 6));
        first.iter().filter(|it| second.contains(it)).count()
    };
    assert!(shared(&world) > 0);
    world.outlook.loads = [(ShardId(0), 5_000), (ShardId(6), 5_000)].into();
    world.settle();
    assert_eq!(shared(&world), 0);
    world.outlook.loads = [(ShardId(0), 5_300), (ShardId(6), 4_800)].into();
    assert_eq!(world.settle(), 0);
}

#[test]
fn more_replicas_do_not_keep_a_node_that_is_leaving() {
    let mut world = World::new(&[""; 5], 3);
    amend(
        &mut world.catalog,
        Amendment::Assign(NodeId(5), Duty::Leaving),
    )
    .unwrap();
    let mut policy = world.catalog.policy();
    policy.replicas = 5;
    amend(&mut world.catalog, Amendment::Adopt(policy)).unwrap();
    for progress in world.outlook.shards.values_mut() {
        progress.settled = false;
    }
    world.start_moves();
    world.settle();
    assert_eq!(world.held(NodeId(5)), 0);
}

#[test]
fn fewer_replicas_keep_the_nodes_that_stay() {
    let mut world = World::new(&[""; 3], 3);
    let mut policy = world.catalog.policy();
    policy.replicas = 1;
    amend(&mut world.catalog, Amendment::Adopt(policy)).unwrap();
    for node in [1, 3].map(NodeId) {
        amend(&mut world.catalog, Amendment::Assign(node, Duty::Leaving)).unwrap();
    }
    assert_eq!(world.settle(), 0);
    world.assert_shares(65..=65, 65..=65);
}

#[test]
fn a_node_keeps_few_neighbours_as_its_cluster_loses_nodes_and_doubles() {
    let most_neighbours = |world: &World| {
        let count = |node| {
            let placements = world.catalog.placements().values();
            let shared = placements.filter(|it| it.nodes.contains(node));
            BTreeSet::from_iter(shared.flat_map(|it| &it.nodes)).len()
        };
        world.catalog.nodes().keys().map(count).max().unwrap() - 1
    };
    let zones = ["a", "b", "c"].repeat(8);
    let mut world = World::new(&zones, 3);
    assert!(world.is_still() && world.is_in_three_zones());
    assert_eq!(most_neighbours(&world), 2);
    for zone in zones {
        world.join(zone);
    }
    world.settle();
    world.assert_shares(14..=16, 4..=6);
    assert!(most_neighbours(&world) <= NEIGHBOURS + 1);
    (world.outlook.nodes).extend([1, 5, 30].map(|it| (NodeId(it), Health::Away(9999))));
    world.settle();
    assert!(world.is_in_three_zones());
    assert!(most_neighbours(&world) <= NEIGHBOURS + 1);
}

#[test]
fn uneven_zones_each_get_a_replica_of_every_shard() {
    for sizes in [[10, 10, 4], [34, 33, 33], [12, 1, 1]] {
        let zones = ["a", "b", "c"].into_iter().zip(sizes);
        let zones = Vec::from_iter(zones.flat_map(|(zone, size)| vec![zone; size]));
        assert!(World::new(&zones, 3).is_in_three_zones(), "{sizes:?}");
    }
}

#[test]
fn hot_leads_part_in_a_surge_with_no_copy_and_stay_while_their_heat_wavers() {
    let mut start = World::new(&["a", "b", "c"].repeat(3), 3);
    start.outlook.surge = true;
    for draw in 0..300 {
        let hot = [draw % 30, 30 + draw * 7 % 29, 60 + draw * 11 % 28].map(ShardId);
        let (catalog, outlook) = (start.catalog.clone(), start.outlook.clone());
        let mut world = World { catalog, outlook };
        world.outlook.heats = hot.map(|it| (it, 2_000)).into();
        assert_eq!(world.settle(), 0);
        let leaders = hot.map(|it| world.roles(it)[0]);
        assert_eq!(BTreeSet::from(leaders).len(), 3, "{hot:?}");
        for heats in [
            [1_000, 2_000, 2_000],
            [2_000, 1_000, 2_000],
            [2_000, 2_000, 1_000],
        ] {
            world.outlook.heats = hot.into_iter().zip(heats).collect();
            assert!(world.is_still(), "{hot:?} {heats:?}");
        }
    }
}

#[test]
fn two_hot_shards_share_no_leader_or_reader_unless_they_share_all_their_nodes() {
    let start = World::new(&["a", "b", "c"].repeat(3), 3);
    for other in 1..90 {
        let (catalog, outlook) = (start.catalog.clone(), start.outlook.clone());
        let (mut world, hot) = (World { catalog, outlook }, [ShardId(0), ShardId(other)]);
        world.outlook.surge = true;
        world.outlook.heats = hot.map(|it| (it, 2_000)).into();
        world.settle();
        let nodes = hot
            .iter()
            .flat_map(|it| &world.catalog.placements()[it].nodes);
        let served = hot.iter().flat_map(|it| world.roles(*it));
        let most = BTreeSet::from_iter(nodes).len().min(4);
        assert_eq!(BTreeSet::from_iter(served).len(), most, "{other}");
    }
}

#[test]
fn a_hot_shard_with_one_replica_leaves_a_hotter_one_once_the_surge_is_over() {
    let mut world = World::new(&[""; 2], 1);
    world.outlook.heats = [(ShardId(0), 2_000), (ShardId(2), 1_400)].into();
    world.outlook.surge = true;
    assert!(world.is_still());
    world.outlook.surge = false;
    world.settle();
    assert_eq!([0, 2].map(|it| world.roles(ShardId(it))[0].0), [1, 2]);
}

#[test]
fn an_even_heat_moves_nothing() {
    let mut world = World::new(&["a", "b", "c"].repeat(4), 3);
    world.outlook.heats = (0..120).map(|it| (ShardId(it), 2_000)).collect();
    assert!(world.is_still());
}

#[test]
fn the_catalog_is_not_copied_for_balance() {
    let mut world = World::new(&[""; 3], 3);
    let held = |world: &World| {
        BTreeSet::from_iter(world.catalog.placements()[&ShardId::CATALOG].nodes.clone())
    };
    let before = held(&world);
    for _ in 0..20 {
        world.join("");
        assert!(world.settle() > 0);
    }
    assert_eq!(held(&world), before);
}

#[test]
fn a_drain_goes_around_a_node_that_is_stalled_or_out_of_a_shards_reach() {
    let [cut, drained, target] = [2, 4, 5].map(NodeId);
    for is_stalled in [false, true] {
        let mut world = World::new(&[""; 6], 3);
        amend(
            &mut world.catalog,
            Amendment::Assign(drained, Duty::Draining),
        )
        .unwrap();
        let cannot_arrive = |world: &World| {
            world.catalog.placements().iter().any(|(shard, placement)| {
                let voters = &world.outlook.shards[shard].voters;
                placement.nodes.contains(&target)
                    && !voters.contains(&target)
                    && (is_stalled || voters.contains(&cut))
            })
        };
        while !cannot_arrive(&world) {
            world.finish_moves();
            world.start_moves().unwrap();
        }
        match is_stalled {
            true => drop(world.outlook.nodes.insert(target, Health::Stalled)),
            false => drop(world.outlook.cuts.insert((cut, target))),
        }
        for _ in 0..100 {
            let before = world.outlook.shards.clone();
            world.finish_moves();
            for (shard, old) in before {
                let is_blocked = is_stalled || old.voters.contains(&cut);
                let new = world.outlook.shards.get_mut(&shard).unwrap();
                if is_blocked && new.voters.contains(&target) && !old.voters.contains(&target) {
                    *new = old;
                }
            }
            world.start_moves();
        }
        assert!(!cannot_arrive(&world) && world.is_still());
        assert_eq!(world.held(drained), 0);
    }
}

#[test]
fn a_node_that_stays_stalled_is_replaced_as_a_dead_one_is() {
    let (mut world, node) = (World::new(&[""; 5], 3), NodeId(2));
    let wait_s = world.catalog.policy().replace_after_s;
    world.outlook.nodes.insert(node, Health::Stalled);
    for stalled_s in [wait_s - 1, wait_s] {
        world.outlook.stalled_s.insert(node, stalled_s);
        world.settle();
        assert_eq!(world.held(node) == 0, stalled_s == wait_s);
    }
}

#[test]
fn a_leader_that_cannot_reach_the_only_newcomer_gives_way_to_one_that_can() {
    let [cut, drained, target] = [1, 3, 4].map(NodeId);
    let mut world = World::new(&[""; 4], 3);
    world.outlook.cuts.insert((cut, target));
    amend(
        &mut world.catalog,
        Amendment::Assign(drained, Duty::Draining),
    )
    .unwrap();
    for _ in 0..100 {
        world.start_moves();
        for (shard, Placement { nodes, .. }) in world.catalog.placements() {
            let mut newcomers = nodes.clone();
            newcomers.retain(|it| !world.outlook.shards[shard].voters.contains(it));
            assert!(!world.outlook.is_cut_off(nodes[0], &newcomers));
        }
        world.finish_moves();
    }
    assert!(world.is_still() && world.held(drained) == 0);
}

#[test]
fn with_fewer_replicas_no_only_copy_is_left_on_a_disk_that_is_full_or_stalled() {
    for health in [Health::Full, Health::Stalled] {
        let mut world = World::new(&[""; 3], 3);
        world.outlook.nodes.insert(NodeId(2), health);
        let policy = Policy {
            replicas: 1,
            ..world.catalog.policy()
        };
        amend(&mut world.catalog, Amendment::Adopt(policy)).unwrap();
        world.settle();
        assert_eq!(world.held(NodeId(2)), 0);
    }
}

#[test]
fn a_slow_node_gives_up_most_leads_in_seconds_and_gets_them_back_minutes_after_it_is_quick() {
    for nodes in [3, 9, 30] {
        let (mut world, slow) = (World::new(&["a", "b", "c"].repeat(nodes / 3), 3), NodeId(2));
        let (usual, samples) = (world.led(slow), &mut Samples::default());
        // Its host takes more in some seconds than in others.
        let wavering = |second: u64, node| {
            if node == slow {
                90 + second * 7 % 30
            } else {
                50
            }
        };
        assert_eq!(world.work(samples, 10, wavering), 1);
        let few = world.led(slow);
        assert!(3 * few <= usual, "{few} of {usual}");
        assert_eq!(world.work(samples, 400, wavering), 0);
        assert_eq!(world.work(samples, 60, |_, _| 50), 0);
        assert_eq!(world.led(slow), few);
        assert_eq!(world.work(samples, 120, |_, _| 50), 1);
        assert!(world.led(slow) + 1 >= usual);
    }
}

#[test]
fn neither_small_differences_nor_short_spells_make_a_node_slow() {
    let (mut world, samples) = (World::new(&["a", "b", "c"], 3), &mut Samples::default());
    let took_us = |second, node: NodeId| match second / 5 % 3 == u64::from(node.0) {
        true => 500,
        false => 40 + 8 * u64::from(node.0),
    };
    assert_eq!(world.work(samples, 200, took_us), 0);
}

#[test]
fn hot_shards_are_led_by_different_nodes_and_not_by_a_slow_one() {
    let mut world = World::new(&["a", "b", "c"], 3);
    let hot = [ShardId(0), ShardId(3)];
    let leaders = |world: &World| hot.map(|it| world.catalog.placements()[&it].nodes[0]);
    assert_eq!(leaders(&world), [NodeId(1); 2]);
    world.outlook.heats = hot.map(|it| (it, 4_000)).into();
    world.settle();
    let [first, second] = leaders(&world);
    assert_ne!(first, second);
    world.catalog.apply(Change::Rate(first, 170));
    world.settle();
    assert!(!leaders(&world).contains(&first) && leaders(&world)[1] == second);
}
