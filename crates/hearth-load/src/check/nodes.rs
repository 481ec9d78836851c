//! Reads final logs from running nodes, each by itself.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hearth_client::{Config, Connection, Event, Following, Network, Start};
use hearth_core::wire::call::{GetLog, Method};
use hearth_core::wire::{Call, ProblemCode, Reply};
use hearth_core::{Device, Entry, GroupId, Seq};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::Logs;

/// How long a node may go without an answer. It may have a replica to rebuild first.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Who reads a group, if it is private.
type Members = Box<dyn Fn(GroupId) -> Option<Device> + Send + Sync>;

/// Which nodes hold a group.
type Replicas = Box<dyn Fn(GroupId) -> anyhow::Result<Vec<usize>> + Send + Sync>;

/// The [`Logs`] of a running cluster. Its methods block, so no async task may call them.
pub struct NodeLogs {
    runtime: Handle,
    /// The way to each node alone, and its connections that are not in use.
    nodes: Vec<(Network, Mutex<Vec<Connection>>)>,
    members: Members,
    /// Without it, every group is read through every node.
    pub(crate) replicas: Option<Replicas>,
}

impl NodeLogs {
    /// `nodes` each have one server. `runtime` must keep running: it has worker threads, or another
    /// thread is blocked on it.
    pub fn new(runtime: Handle, nodes: Vec<Network>, members: Members) -> Self {
        let nodes = nodes
            .into_iter()
            .map(|node| (node, Mutex::default()))
            .collect();
        Self {
            runtime,
            nodes,
            members,
            replicas: None,
        }
    }

    /// Asks one node, and asks again for as long as it is unavailable.
    pub fn call<M: Method>(&self, node: usize, input: M) -> anyhow::Result<M::Output> {
        let (call, began) = (input.into_call(), Instant::now());
        let member = call.group().and_then(|group| (self.members)(group));
        loop {
            let reply = self.with(node, async |connection| {
                ask(connection, &call, member.as_ref()).await
            })?;
            match M::output(reply) {
                Ok(output) => return Ok(output),
                Err(problem)
                    if problem.error == ProblemCode::Unavailable && began.elapsed() < PATIENCE =>
                {
                    std::thread::sleep(RETRY_DELAY);
                }
                Err(problem) => bail!(problem),
            }
        }
    }

    /// Waits until `node` has all that was saved before now, and returns the group's head there.
    /// `after` is any number that the log has reached; what follows it is sent and thrown away.
    pub fn current(&self, node: usize, group: GroupId, after: Seq) -> anyhow::Result<Seq> {
        let following = Following {
            start: Start::After(after),
            light: true,
            bodies: false,
            member: (self.members)(group),
            ..Following::default()
        };
        self.with(node, async |connection| {
            connection.client().follow(group, following);
            connection.client().sync(group);
            while !matches!(connection.next().await, Event::Current { group: g, .. } if g == group)
            {
            }
            let status = connection.client().status(group);
            connection.client().unfollow(group);
            status.map_or(after, |status| status.seq)
        })
    }

    fn with<T>(
        &self,
        node: usize,
        work: impl AsyncFnOnce(&mut Connection) -> T,
    ) -> anyhow::Result<T> {
        let (network, idle) = &self.nodes[node];
        let spare = idle.lock().expect("no holder panics").pop();
        let mut connection = spare.unwrap_or_else(|| {
            let mut connection = Connection::new(network.clone(), Config::default());
            connection.client().connect();
            connection
        });
        let result = self
            .runtime
            .block_on(async { timeout(PATIENCE, work(&mut connection)).await });
        let result = result.with_context(|| format!("{} did not answer", network.servers()[0]))?;
        idle.lock().expect("no holder panics").push(connection);
        Ok(result)
    }

    fn entries(&self, node: usize, group: GroupId, after: Seq) -> anyhow::Result<Vec<Entry>> {
        let (limit, evidence) = (None, false);
        let Some(frame) = self
            .call(
                node,
                GetLog {
                    group,
                    after,
                    limit,
                    evidence,
                },
            )?
            .frame
        else {
            return Ok(Vec::new());
        };
        let entries = frame.entries(&frame.header.unverified()?, None)?;
        Ok(entries.into_iter().map(|incoming| incoming.entry).collect())
    }
}

async fn ask(connection: &mut Connection, call: &Call, member: Option<&Device>) -> Reply {
    let asked = connection.client().call(call.clone(), member);
    loop {
        match connection.next().await {
            Event::Reply { token, reply } if token == asked => return reply,
            _ => {}
        }
    }
}

impl Logs for NodeLogs {
    fn nodes(&self, group: GroupId) -> anyhow::Result<Vec<usize>> {
        match &self.replicas {
            Some(replicas) => replicas(group),
            None => Ok((0..self.nodes.len()).collect()),
        }
    }

    fn read(&self, node: usize, group: GroupId, after: Seq) -> anyhow::Result<Vec<Entry>> {
        let entries = self.entries(node, group, after)?;
        // Even a fresh reply may be ten seconds behind, so only a new probe shows that this is the end.
        if entries.is_empty() && self.current(node, group, after)? > after {
            return self.entries(node, group, after);
        }
        Ok(entries)
    }
}
