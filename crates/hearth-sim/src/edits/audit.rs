//! Stands in for the task with which each node mends its bad blocks and compares its digests.

use hearth_replica::machine::{Error, Machine, Mend, Mending, Search};
use hearth_replica::{NodeId, ShardId};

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
    for (shard, pass) in own.begin_mends() {
        // A step can write. As on a real node, a pass that fails is dropped, and the next turn begins another.
        match finish(own, peers, shard, pass) {
            Ok(()) => own.end_mend(shard, Search::Open),
            Err(error) => assert!(
                error.to_string().contains("the simulated disk failed"),
                "mending failed on a sound disk: {error}"
            ),
        }
    }
}

fn finish(own: &Machine, peers: &[&Machine], shard: ShardId, mut pass: Mend) -> Result<(), Error> {
    loop {
        match pass.step(1 << 20)? {
            Mending::Reading => {}
            Mending::Needs(gap) => {
                let mut patches = peers.iter().flat_map(|peer| peer.patch_for(shard, gap));
                if !patches.any(|blocks| own.patch(&mut pass, gap, &blocks)) {
                    pass.pass(gap)?;
                }
            }
            Mending::Done => return Ok(()),
        }
    }
}
