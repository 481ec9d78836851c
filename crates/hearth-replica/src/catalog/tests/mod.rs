//! How the catalog deals out shards and groups.

mod moves;

use std::ops::RangeInclusive;

use super::*;

fn info(node: NodeId, zone: &str) -> NodeInfo {
    NodeInfo {
        address: format!("node-{node}:7701"),
        zone: zone.into(),
        url: None,
    }
}

fn amend(catalog: &mut Catalog, amendment: Amendment) -> Result<(), Objection> {
    catalog.check(&amendment)?;
    catalog.apply(Change::Amend(catalog.revision(), amendment.clone()));
    assert!(catalog.shows(&amendment));
    Ok(())
}

fn founded(zones: &[&str], replicas: usize) -> Catalog {
    let nodes = (1..).map(NodeId).zip(zones);
    let nodes = nodes.map(|(node, zone)| (node, info(node, zone))).collect();
    let mut catalog = Catalog::default();
    let plan = Plan {
        nodes,
        replicas,
        shards: Plan::usual_shards(zones.len()),
    };
    let cells = plan.cells();
    catalog.apply(Change::FoundInCells(plan, cells));
    catalog
}

#[test]
fn newcomers_are_introduced_in_turn_once_half_of_the_older_nodes_have_heard_of_them() {
    let mut catalog = founded(&[""; 5], 3);
    let [sixth, seventh] = [6, 7].map(NodeId);
    for node in [sixth, seventh] {
        amend(&mut catalog, Amendment::Welcome(node, info(node, ""))).unwrap();
    }
    let newcomers = |it: &Catalog| Vec::from_iter((1..=8).filter(|n| it.is_newcomer(NodeId(*n))));
    let next = |it: &Catalog, aware: &[u16]| it.to_introduce(|node, _| aware.contains(&node.0));
    assert_eq!(newcomers(&catalog), [6, 7, 8]);
    assert_eq!(next(&catalog, &[1, 2, 6, 7]), None);
    assert_eq!(next(&catalog, &[1, 2, 3]), Some(sixth));
    amend(&mut catalog, Amendment::Introduce(sixth)).unwrap();
    assert_eq!(newcomers(&catalog), [7, 8]);
    assert_eq!(next(&catalog, &[1, 2, 7]), None);
    assert_eq!(next(&catalog, &[1, 2, 6]), Some(seventh));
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
fn a_placement_needs_the_next_version_and_an_odd_number_of_known_nodes() {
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

#[test]
fn a_node_is_removed_only_once_others_hold_its_shards_and_never_comes_back() {
    let (mut catalog, old, new) = (founded(&[""; 3], 3), NodeId(3), NodeId(4));
    let catalog = &mut catalog;
    let assign = |duty| Amendment::Assign(old, duty);
    let admit = |node, at| Amendment::Welcome(node, info(at, ""));
    assert_eq!(
        amend(catalog, assign(Duty::Leaving)),
        Err(Objection::TooFew(3))
    );
    assert_eq!(
        amend(catalog, admit(new, old)),
        Err(Objection::AddressTaken(old))
    );
    amend(catalog, admit(new, new)).unwrap();
    amend(catalog, assign(Duty::Leaving)).unwrap();
    assert_eq!(
        amend(catalog, assign(Duty::Removed)),
        Err(Objection::InUse(old))
    );

    let place = |shard, version, last| {
        let nodes = vec![NodeId(1), NodeId(2), last];
        Change::Place(shard, Placement { version, nodes })
    };
    for shard in catalog.placements().clone().into_keys() {
        catalog.apply(place(shard, 1, new));
        assert!(!catalog.lacks(&place(shard, 2, old)));
    }
    amend(catalog, assign(Duty::Removed)).unwrap();
    assert_eq!(
        amend(catalog, assign(Duty::Serving)),
        Err(Objection::Unknown(old))
    );
    assert_eq!(
        amend(catalog, admit(old, old)),
        Err(Objection::NumberTaken(old))
    );
}

#[test]
fn an_amendment_that_comes_again_does_not_undo_a_later_one() {
    let mut catalog = founded(&[""; 4], 3);
    let assign = |revision, duty| Change::Amend(revision, Amendment::Assign(NodeId(1), duty));
    for (revision, duty) in [(0, Duty::Draining), (1, Duty::Serving), (0, Duty::Draining)] {
        catalog.apply(assign(revision, duty));
    }
    assert_eq!(catalog.duty(NodeId(1)), Some(Duty::Serving));
}
