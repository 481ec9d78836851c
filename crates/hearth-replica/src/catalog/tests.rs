//! How the catalog deals out shards and groups.

use super::*;

fn founded(zones: &[&str], replicas: usize) -> Catalog {
    let info = |zone: &&str| NodeInfo {
        zone: zone.to_string(),
        ..NodeInfo::default()
    };
    let nodes = (1..).map(NodeId).zip(zones.iter().map(info)).collect();
    let mut catalog = Catalog::default();
    catalog.apply(Change::Found(Plan {
        nodes,
        replicas,
        shards: DEFAULT_SHARDS,
    }));
    catalog
}

#[test]
fn replicas_are_spread_over_zones_and_evenly_over_nodes() {
    let catalog = founded(&["a", "a", "b", "b", "c", "c"], 3);
    for placement in catalog.placements().values() {
        let mut zones: Vec<_> = placement
            .nodes
            .iter()
            .map(|n| &catalog.nodes()[n].zone)
            .collect();
        zones.sort();
        assert_eq!(zones, ["a", "b", "c"]);
    }
    for node in catalog.nodes().keys() {
        let placements = catalog.placements().values();
        let held = placements
            .clone()
            .filter(|p| p.nodes.contains(node))
            .count();
        let led = placements.filter(|p| p.nodes[0] == *node).count();
        assert!(
            (31..=34).contains(&held) && (10..=11).contains(&led),
            "{held} {led}"
        );
    }
}

#[test]
fn the_shards_of_one_leader_have_different_successors() {
    let catalog = founded(&[""; 3], 3);
    let passes = |to| {
        catalog
            .placements()
            .values()
            .filter(|p| p.nodes[..2] == [NodeId(1), to])
            .count()
    };
    assert!(passes(NodeId(2)) >= 7 && passes(NodeId(3)) >= 7);
}

#[test]
fn groups_fill_shards_in_turn_and_keep_their_shard() {
    let mut catalog = founded(&[""], 1);
    for number in (0..128).chain(0..128) {
        catalog.apply(Change::AddGroup(GroupId([number; 20])));
        assert_eq!(
            catalog.shard_of(&GroupId([number; 20])),
            Some(ShardId(u16::from(number) % 64))
        );
    }
}

#[test]
fn a_placement_needs_the_next_version_and_as_many_known_nodes() {
    let catalog = founded(&[""; 4], 3);
    let is_taken = |version, nodes: &[u16]| {
        let nodes = nodes.iter().copied().map(NodeId).collect();
        catalog.lacks(&Change::Place(ShardId(0), Placement { version, nodes }))
    };
    assert!(is_taken(1, &[4, 2, 3]));
    assert!(!is_taken(0, &[4, 2, 3]) && !is_taken(2, &[4, 2, 3]));
    assert!(!is_taken(1, &[4, 2]) && !is_taken(1, &[4, 4, 3]) && !is_taken(1, &[9, 2, 3]));
}

#[test]
fn a_plan_that_cannot_work_founds_nothing() {
    assert!(!founded(&[""; 3], 2).is_founded() && !founded(&[""; 3], 5).is_founded());
}
