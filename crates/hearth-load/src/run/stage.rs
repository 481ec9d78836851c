//! What faults and checks need of a cluster, whether it is on this machine or on others.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_core::GroupId;

use crate::check::Holdings;
use crate::cluster::{Cluster, Node, Placement};
use crate::gauge::ServerGauge;
use crate::workload::Fault;

/// Nodes and relays that can be struck. A *place* counts the nodes from 0, and then the relays.
pub(super) trait Stage {
    fn nodes(&self) -> usize;

    fn relays(&self) -> usize;

    /// How many sockets each relay has open. Nearly all are its readers'.
    fn relay_sockets(&mut self) -> Result<Vec<usize>>;

    /// Whether no fault keeps a node from its peers.
    fn is_reachable(&self, node: usize) -> bool;

    /// Whether a node is sure to take no part in any majority with others.
    fn is_out(&self, node: usize) -> bool;

    /// Where a group lives now.
    fn placement(&self, group: GroupId) -> Result<Placement>;

    /// The texts on each node's disk.
    fn holdings(&self) -> Result<Vec<Holdings>>;

    /// Begins the workload's fault of this `number`, at all these places together.
    fn begin(&mut self, places: &[usize], number: usize, fault: &Fault) -> Result<()>;

    /// Ends it, and says what went wrong.
    fn end(&mut self, places: &[usize], number: usize, fault: &Fault) -> Vec<anyhow::Error>;

    /// Will hold how long after `began` a node was ready.
    fn time_to_ready(&self, node: usize, began: Instant) -> Arc<OnceLock<Duration>>;

    /// Does what faults in force need done now, and says how soon there is more.
    fn pace(&mut self) -> Result<Option<Duration>>;

    /// Describes each process that has ended without being told to, since the last call.
    fn deaths(&mut self) -> Vec<String>;
}

impl Stage for Cluster {
    fn nodes(&self) -> usize {
        self.nodes.len()
    }

    fn relays(&self) -> usize {
        self.relays.len()
    }

    fn relay_sockets(&mut self) -> Result<Vec<usize>> {
        self.relays.iter().map(|it| it.open_files()).collect()
    }

    fn is_reachable(&self, node: usize) -> bool {
        self.nodes[node].is_reachable()
    }

    fn is_out(&self, node: usize) -> bool {
        self.nodes[node].is_out()
    }

    fn placement(&self, group: GroupId) -> Result<Placement> {
        self.placement(group)
    }

    fn holdings(&self) -> Result<Vec<Holdings>> {
        let read = |node: &Node| {
            let page = ServerGauge::page(&format!("http://{}", node.admin()), "", "");
            Ok(Holdings::read(&node.data, &page.get("/metrics")?)?)
        };
        self.nodes.iter().map(read).collect()
    }

    fn begin(&mut self, places: &[usize], _: usize, fault: &Fault) -> Result<()> {
        self.strike(places, fault.into())
    }

    fn end(&mut self, places: &[usize], _: usize, fault: &Fault) -> Vec<anyhow::Error> {
        let undo = |&place| {
            let (process, injector) = self.at(place);
            injector.undo(process, fault.into()).err()
        };
        places.iter().filter_map(undo).collect()
    }

    fn time_to_ready(&self, node: usize, began: Instant) -> Arc<OnceLock<Duration>> {
        self.nodes[node].time_to_ready(began)
    }

    fn deaths(&mut self) -> Vec<String> {
        self.deaths()
    }

    fn pace(&mut self) -> Result<Option<Duration>> {
        let waits = self.processes().map(|(process, it)| it.pace(process));
        let waits: Vec<_> = waits.collect::<Result<_>>()?;
        Ok(waits.into_iter().flatten().min())
    }
}
