//! Asks a node's admin listener, as an operator would.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hearth_core::GroupId;
use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_millis(500);

/// Where a group lives. Nodes are numbered from 1.
#[derive(Debug, Clone, Deserialize)]
pub struct Placement {
    /// The node that leads its shard, if one is known.
    pub leader: Option<usize>,
    /// The nodes that hold it.
    pub replicas: Vec<usize>,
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

fn get(admin: SocketAddr, path: &str) -> Result<String> {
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
