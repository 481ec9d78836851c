//! Faults of a cluster's processes. A *place* counts the nodes from 0, and then the relays.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::Result;

use super::injector::{Blow, Injector, available};
use super::wire::{Device, Packets, Wire};
use super::{Cluster, Process, preload, sandbox};
use crate::workload::FaultKind;

impl Cluster {
    /// Starts a fault on several nodes at one moment. Only `SlowDisk` and `Crawl` use `delay`.
    pub fn inject(&mut self, places: &[usize], kind: FaultKind, delay: Duration) -> Result<()> {
        let mbit_s = f64::INFINITY;
        self.strike(
            places,
            Blow {
                kind,
                delay,
                mbit_s,
            },
        )
    }

    /// Starts a fault at several places at one moment: none can make up for another in between.
    pub(crate) fn strike(&mut self, places: &[usize], blow: Blow) -> Result<()> {
        for &place in places {
            self.at(place).1.ensure_open_to(blow.kind)?;
        }
        for &place in places {
            Injector::brace(self.at(place).0, blow.kind)?;
        }
        places.iter().try_for_each(|&place| {
            let (process, injector) = self.at(place);
            injector.inject(process, blow)
        })
    }

    pub(crate) fn at(&mut self, place: usize) -> (&mut Process, &mut Injector) {
        self.processes().nth(place).expect("the place exists")
    }

    pub(crate) fn processes(&mut self) -> impl Iterator<Item = (&mut Process, &mut Injector)> {
        let nodes = self.nodes.iter_mut();
        let nodes = nodes.map(|node| (&mut node.process, &mut node.injector));
        nodes.chain(self.relays.iter_mut().zip(&mut self.relay_injectors))
    }

    /// Describes each process that has ended without being told to, or badly, since the last call.
    pub fn deaths(&mut self) -> Vec<String> {
        self.processes()
            .filter_map(|(process, injector)| injector.death(process))
            .collect()
    }

    /// Gives each process its part of the loopback device, by its address. Call it before the relays start.
    pub(super) fn lay_wires(&mut self) {
        let layout = &self.layout;
        // A proxy's link to its node is inside that node's machine.
        let behind_proxies = layout.nodes.iter().filter(|node| node.proxy.is_some());
        let spared = behind_proxies.map(|node| node.peer);
        let spared: Vec<_> = spared
            .chain(self.servers().map(|(_, admin)| admin))
            .collect();
        let device = sandbox::ensure_inside().and_then(|()| Device::open("lo", &spared));
        let source_library = preload::source(&self.spec.folder);
        let nodes: Vec<_> = layout.nodes.iter().map(|node| node.peer.ip()).collect();
        let relays: Vec<_> = layout.relays.iter().map(SocketAddr::ip).collect();
        for (place, &ip) in nodes.iter().chain(&relays).enumerate() {
            let has_queues = self.spec.queues;
            let (process, injector) = self.at(place);
            injector.wire = available(&device).and_then(|device| {
                if place >= nodes.len() {
                    let command = process.command();
                    command.env("LD_PRELOAD", available(&source_library)?);
                    command.env("HEARTH_LOAD_SOURCE", ip.to_string());
                }
                let all = ["src", "dst"].map(|own| vec![format!("match ip {own} {ip}")]);
                Wire::new(device, place, all, between(ip, &nodes), has_queues)
            });
        }
    }
}

fn between(ip: IpAddr, others: &[IpAddr]) -> Packets {
    [("src", "dst"), ("dst", "src")].map(|(own, far)| {
        let pair = |other| format!("match ip {own} {ip} match ip {far} {other}");
        others.iter().map(pair).collect()
    })
}
