//! The flags and environment variables that go before a node's file.

use std::net::SocketAddr;
use std::path::{PathBuf, absolute};

use anyhow::Result;
use clap::Args;
use clap::builder::BoolishValueParser;
use hearth_core::Did;
use ip_network::IpNetwork;

use crate::Config;
use crate::api::Limits;
use crate::ops::commands::TlsArgs;

#[derive(Debug, Args)]
#[command(next_help_heading = "Settings that go before the file's")]
pub(crate) struct Overrides {
    /// The data folder.
    #[arg(long, value_name = "FOLDER", env = "HEARTH_DATA")]
    data: Option<PathBuf>,
    /// The folder with the node's keys and certificates.
    #[arg(long, value_name = "FOLDER", env = "HEARTH_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// Where clients connect.
    #[arg(long, value_name = "IP:PORT", env = "HEARTH_LISTEN")]
    listen: Option<SocketAddr>,
    /// Where other nodes connect.
    #[arg(long, value_name = "IP:PORT", env = "HEARTH_PEER_LISTEN")]
    peer_listen: Option<SocketAddr>,
    /// Where the operator connects.
    #[arg(long, value_name = "IP:PORT", env = "HEARTH_ADMIN_LISTEN")]
    admin_listen: Option<SocketAddr>,
    /// The members who may found groups.
    #[arg(
        long,
        value_name = "DID,...",
        env = "HEARTH_FOUNDERS",
        value_delimiter = ','
    )]
    founders: Option<Vec<Did>>,
    /// Whether everyone else may too.
    #[arg(long, value_name = "true|false", env = "HEARTH_ANYONE_MAY_FOUND")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = BoolishValueParser::new())]
    anyone_may_found: Option<bool>,
    /// The disk space for cached bodies.
    #[arg(long, value_name = "MIB", env = "HEARTH_BODY_CACHE_MIB")]
    body_cache_mib: Option<u32>,
    /// The same for attachments.
    #[arg(long, value_name = "MIB", env = "HEARTH_ATTACHMENT_CACHE_MIB")]
    attachment_cache_mib: Option<u32>,
    /// The size that the write-ahead log is compacted down to.
    #[arg(long, value_name = "MIB", env = "HEARTH_LOG_MIB")]
    log_mib: Option<u32>,
    /// The same while a peer is away.
    #[arg(long, value_name = "MIB", env = "HEARTH_LAGGING_LOG_MIB")]
    lagging_log_mib: Option<u32>,
    #[command(flatten)]
    tls: TlsArgs,
    #[command(flatten)]
    limits: LimitArgs,
}

/// What clients may take of a node or a relay.
#[derive(Debug, Args)]
pub(crate) struct LimitArgs {
    /// The most connections from one IPv4 address or IPv6 /64.
    #[arg(long, value_name = "N", env = "HEARTH_CONNECTIONS_PER_ADDRESS")]
    connections_per_address: Option<u32>,
    /// The networks where that does not apply. With no value, there are none.
    #[arg(long, value_name = "CIDR,...", env = "HEARTH_TRUSTED_NETWORKS")]
    #[arg(value_delimiter = ',', num_args = 0..=1)]
    trusted_networks: Option<Vec<IpNetwork>>,
    /// The memory for all the long messages that clients have begun to send.
    #[arg(long, value_name = "MIB", env = "HEARTH_HALF_RECEIVED_MIB")]
    half_received_mib: Option<u32>,
}

impl LimitArgs {
    pub(crate) fn apply(self, old: Limits) -> Limits {
        Limits {
            connections_per_address: self
                .connections_per_address
                .unwrap_or(old.connections_per_address),
            trusted_networks: self.trusted_networks.unwrap_or(old.trusted_networks),
            half_received_mib: self.half_received_mib.unwrap_or(old.half_received_mib),
        }
    }
}

impl Overrides {
    pub(crate) fn apply(self, mut file: Config) -> Result<Config> {
        self.tls.apply(&mut file)?;
        let limits = self.limits.apply(file.limits());
        Ok(Config {
            connections_per_address: limits.connections_per_address,
            trusted_networks: limits.trusted_networks,
            half_received_mib: limits.half_received_mib,
            data: absolute(self.data.unwrap_or(file.data))?,
            credentials: absolute(self.credentials.unwrap_or(file.credentials))?,
            listen: self.listen.unwrap_or(file.listen),
            peer_listen: self.peer_listen.unwrap_or(file.peer_listen),
            admin_listen: self.admin_listen.unwrap_or(file.admin_listen),
            founders: self.founders.unwrap_or(file.founders),
            anyone_may_found: self.anyone_may_found.unwrap_or(file.anyone_may_found),
            body_cache_mib: self.body_cache_mib.or(file.body_cache_mib),
            attachment_cache_mib: self.attachment_cache_mib.or(file.attachment_cache_mib),
            log_mib: self.log_mib.unwrap_or(file.log_mib),
            lagging_log_mib: self.lagging_log_mib.unwrap_or(file.lagging_log_mib),
            ..file
        })
    }
}
