//! What nodes send each other. An input is damage to one packet among three nodes that found a
//! cluster and replicate commands.

use std::sync::Arc;

use hearth_replica::catalog::{NodeInfo, Plan};
use hearth_replica::consensus::{Config, Consensus, Packet};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::MemoryDisk;
use hearth_store::wal::Wal;

use crate::{Target, damage};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

pub fn config() -> Config {
    Config {
        segment_bytes: 4096,
        ..Config::default()
    }
}

pub struct Cluster(Vec<(Consensus, Wal, MemoryDisk)>);

impl Cluster {
    /// Runs for two seconds of virtual time, and shows `tamper` each packet.
    fn tampered(mut tamper: impl FnMut(&mut [u8])) -> Self {
        let info = || NodeInfo {
            address: String::new(),
            zone: String::new(),
            url: None,
        };
        let plan = Plan {
            nodes: NODES.map(|node| (node, info())).into(),
            replicas: 3,
            shards: 1,
        };
        let start = |node: NodeId| {
            let disk = MemoryDisk::default();
            let opened = Consensus::open(
                node,
                config(),
                Arc::new(disk.clone()),
                &Default::default(),
                node.0.into(),
            );
            let (mut consensus, wal) = opened.unwrap();
            consensus.found(plan.clone()).unwrap();
            NODES.into_iter().for_each(|peer| consensus.link_up(peer));
            (consensus, wal, disk)
        };
        let mut nodes = Vec::from(NODES.map(start));
        for step in 0..100 {
            for (place, from) in NODES.into_iter().enumerate() {
                let (consensus, wal, _) = &mut nodes[place];
                if step % 10 == 0 {
                    consensus.propose(ShardId(0), vec![1; 9].into(), step);
                    consensus.read(ShardId(0), step + 1);
                }
                let output = consensus.poll(step * 20);
                if let Some(Ok(done)) = output.job.map(|job| wal.run(job)) {
                    consensus.job_done(done);
                }
                for (to, packet) in output.packets {
                    let mut bytes = postcard::to_stdvec(&packet).unwrap();
                    tamper(&mut bytes);
                    if let Ok(packet) = postcard::from_bytes::<Packet>(&bytes) {
                        nodes[usize::from(to.0) - 1].0.receive(from, packet);
                    }
                }
            }
        }
        Self(nodes)
    }

    pub fn running() -> Self {
        let cluster = Self::tampered(|_| ());
        assert!(
            cluster
                .0
                .iter()
                .all(|(consensus, ..)| consensus.catalog().is_founded())
        );
        cluster
    }

    pub fn disk(&self, node: usize) -> MemoryDisk {
        self.0[node - 1].2.image()
    }
}

pub const PACKETS: Target = Target {
    run: |input| {
        postcard::from_bytes::<Packet>(input).ok();
        let Some((&which, input)) = input.split_first() else {
            return;
        };
        let mut passed = 0;
        Cluster::tampered(|packet| {
            if passed == usize::from(which) {
                damage(packet, input);
            }
            passed += 1;
        });
    },
    seeds: || {
        (0..=255)
            .step_by(5)
            .map(|which| vec![which, 0, 40, 1])
            .collect()
    },
};
