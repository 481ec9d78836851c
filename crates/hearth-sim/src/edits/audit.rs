//! Stands in for the task with which each node mends its bad blocks and compares its digests.

use hearth_replica::NodeId;
use hearth_replica::machine::{Machine, Mending, Search};

use super::Server;
use crate::Cluster;

/// Each node has its turn this often.
const PERIOD_MS: u64 = 200;

pub(super) fn step(cluster: &mut Cluster<Server>) {
    let id = NodeId((cluster.now_ms() % PERIOD_MS) as u16);
    if !cluster.ids().contains(&id) || !cluster.is_awake(id) {
        return;
    }
    let machine = |id| cluster.machine_of(id).map(|server| &server.machine);
    let (Some(own), Some(view)) = (machine(id), cluster.view(id)) else {
        return;
    };
    let peer = |peer: &NodeId| machine(*peer).filter(|_| *peer != id && cluster.reaches(id, *peer));
    mend(own, &Vec::from_iter(cluster.ids().iter().filter_map(peer)));
    for (shard, replica) in view.status() {
        if cluster.shards().any(|it| it == shard) && replica.settled && view.route(shard).answers {
            let voters = replica.voters.iter().filter_map(peer);
            let digests = Vec::from_iter(voters.filter_map(|it| it.digests().remove(&shard)));
            let digests = Vec::from_iter(digests.iter().map(Vec::as_slice));
            own.compare(shard, &digests, replica.voters.len());
        }
    }
}

fn mend(own: &Machine, peers: &[&Machine]) {
    for (shard, mut pass) in own.begin_mends() {
        loop {
            match pass.step(1 << 20).expect("reads do not fail") {
                Mending::Reading => {}
                Mending::Needs(gap) => {
                    let mut patches = peers.iter().flat_map(|peer| peer.patch_for(shard, gap));
                    if !patches.any(|blocks| own.patch(&mut pass, gap, &blocks)) {
                        pass.pass(gap).expect("reads do not fail");
                    }
                }
                Mending::Done => break own.end_mend(shard, Search::Open),
            }
        }
    }
}
