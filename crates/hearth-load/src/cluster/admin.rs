//! Asks a node's admin listener, as an operator would.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_core::GroupId;
use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_millis(500);

/// How long a group may be without a known leader when one is asked for.
pub(crate) const LEADER_LIMIT: Duration = Duration::from_secs(5);

/// Where a group lives. Nodes are numbered from 1.
#[derive(Debug, Clone, Deserialize)]
pub struct Placement {
    /// The node that leads its shard, if one is known.
    pub leader: Option<usize>,
    /// The nodes that hold it.
    pub replicas: Vec<usize>,
}

/// Asks the reachable nodes, given by their places, until one knows of a reachable leader.
pub(crate) fn find_leader(
    nodes: usize,
    is_reachable: impl Fn(usize) -> bool,
    ask: impl Fn(usize) -> Result<Placement>,
) -> Result<Placement> {
    let deadline = Instant::now() + LEADER_LIMIT;
    let can_lead = |number: usize| (1..=nodes).contains(&number) && is_reachable(number - 1);
    loop {
        let asked = (0..nodes).filter(|&node| is_reachable(node));
        let mut answers = asked.filter_map(|node| ask(node).ok());
        let found = answers.find(|placement| placement.leader.is_some_and(can_lead));
        if found.is_some() || Instant::now() > deadline {
            return found.context("the group has no leader");
        }
        std::thread::sleep(super::POLL);
    }
}

/// Asks until the answer is yes, or the result is dropped. That then holds the time since `began`.
pub(crate) fn time_until(
    began: Instant,
    is_ready: impl Fn() -> bool + Send + 'static,
) -> Arc<OnceLock<Duration>> {
    let took = Arc::new(OnceLock::new());
    let wanted = Arc::downgrade(&took);
    std::thread::spawn(move || {
        while let Some(took) = wanted.upgrade() {
            if is_ready() {
                took.get_or_init(|| began.elapsed());
                return;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    took
}

pub(super) fn is_ready(admin: SocketAddr) -> bool {
    get(admin, "/ready").is_ok()
}

pub(super) fn placement(admin: SocketAddr, group: GroupId) -> Result<Placement> {
    Ok(serde_json::from_str(&get(
        admin,
        &format!("/groups/{group}"),
    )?)?)
}

pub(super) fn json(admin: SocketAddr, path: &str) -> Result<serde_json::Value> {
    Ok(serde_json::from_str(&get(admin, path)?)?)
}

pub(super) fn get(admin: SocketAddr, path: &str) -> Result<String> {
    let mut socket = TcpStream::connect_timeout(&admin, TIMEOUT)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\nHost: {admin}\r\n\r\n").as_bytes())?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply)?;
    let (head, body) = reply
        .split_once("\r\n\r\n")
        .context("the reply is not HTTP")?;
    ensure!(
        head.split(' ').nth(1) == Some("200"),
        "{path} answered {body}"
    );
    Ok(body.to_owned())
}
