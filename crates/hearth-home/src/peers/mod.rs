//! Sync with other personal servers.
//!
//! What passes between two servers is decided by `hearth_client::peer`. This module gives that
//! this server's data (`site`), knows whom to dial (`contacts`, `published`) and when (`schedule`),
//! and runs each `meeting`. `pairing`, `own` and `callers` are for one member's servers.

mod callers;
mod contacts;
mod meeting;
mod nudging;
mod own;
mod pairing;
mod published;
mod recovered;
mod schedule;
mod site;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use hearth_client::peer::{Endpoint, Index, Quota, Tls};
use hearth_core::Did;
use ip_network::IpNetwork;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use self::pairing::Offer;
use self::schedule::Schedule;
use crate::accepting::Intake;
use crate::connection::SharedLink;
use crate::driver::Driver;
use crate::fence::Fence;
use crate::keys::KeyFiles;
use crate::members::Members;
use crate::owning::Owning;
use crate::reach::Reach;
use crate::store::Database;
use crate::views::Views;
use crate::writes::Writes;

/// What `hearth home` takes for peers.
#[derive(Debug, clap::Args)]
pub(crate) struct PeerArgs {
    /// Let other personal servers dial this one here. Without it, this one only dials
    // Two servers can sync without their host only if one listens. It is off since it opens a port to
    // strangers, so turn it on where the host is often out of reach (journal/peer-sync.md).
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// What they must dial to get there [default: --peer-listen]
    #[arg(long, value_name = "HOST:PORT", requires = "peer_listen")]
    peer_address: Option<Endpoint>,
    /// How much to carry for each fellow member; for all together, 16 times that
    #[arg(long, default_value_t = 16, value_name = "MIB")]
    peer_quota: u16,
    /// A private network that addresses which others chose may lie in, such as a village's mesh
    // There is none by default, since another member could then have this server dial into it (journal/safe-defaults.md).
    #[arg(long = "peer-network", value_name = "CIDR")]
    peer_networks: Vec<IpNetwork>,
}

impl PeerArgs {
    pub(crate) fn fence(&self) -> Fence {
        Fence(self.peer_networks.clone())
    }

    pub(crate) fn quota(&self) -> Quota {
        Quota::each(usize::from(self.peer_quota) << 20)
    }

    /// Starts listening, if that was asked for, and says what peers must dial.
    pub(crate) async fn listen(&self) -> anyhow::Result<Option<(TcpListener, Endpoint)>> {
        let Some(address) = self.peer_listen else {
            return Ok(None);
        };
        ensure!(
            self.peer_address.is_some() || !address.ip().is_unspecified(),
            "peers cannot dial {address}; say what they can with --peer-address"
        );
        let cannot = || format!("cannot listen on {address}; choose another --peer-listen");
        let listener = TcpListener::bind(address).await.with_context(cannot)?;
        let bound = listener.local_addr()?.into();
        Ok(Some((listener, self.peer_address.clone().unwrap_or(bound))))
    }
}

/// Meets other personal servers.
pub(crate) struct Peers {
    pub(crate) db: Database,
    pub(crate) keys: KeyFiles,
    pub(crate) reach: Arc<Reach>,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) intake: Arc<Intake>,
    pub(crate) views: Arc<Views>,
    pub(crate) writes: Arc<Writes>,
    pub(crate) owning: Arc<Owning>,
    pub(crate) tls: Tls,
    /// The pairing codes that are good.
    pub(crate) offers: Mutex<Vec<Offer>>,
    pub(crate) schedule: Mutex<Schedule>,
    pub(crate) calls: callers::Calls,
    /// All the edits of each member who has synced with another server of their own.
    pub(crate) indexes: Arc<Mutex<HashMap<Did, Arc<Index>>>>,
}
