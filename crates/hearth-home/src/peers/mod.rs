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
use hearth_client::peer::{Card, Endpoint, Index, Quota, Tls};
use hearth_core::Did;
use ip_network::IpNetwork;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use self::pairing::Offer;
pub(crate) use self::published::card_channel;
use self::schedule::Schedule;
pub(crate) use self::site::whole_item;
use crate::Error;
use crate::fence::Fence;
use crate::members::Member;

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
}

/// What the server knows of peers, beyond its database.
pub(crate) struct Peers {
    args: PeerArgs,
    tls: Tls,
    /// The pairing codes that are good.
    offers: Mutex<Vec<Offer>>,
    schedule: Mutex<Schedule>,
    calls: callers::Calls,
    /// All the edits of each member who has synced with another server of their own.
    indexes: Arc<Mutex<HashMap<Did, Arc<Index>>>>,
}

impl Peers {
    /// Starts listening, if that was asked for.
    pub(crate) async fn open(mut args: PeerArgs) -> anyhow::Result<(Self, Option<TcpListener>)> {
        let mut door = None;
        if let Some(address) = args.peer_listen {
            ensure!(
                args.peer_address.is_some() || !address.ip().is_unspecified(),
                "peers cannot dial {address}; say what they can with --peer-address"
            );
            let cannot = || format!("cannot listen on {address}; choose another --peer-listen");
            let bound = door
                .insert(TcpListener::bind(address).await.with_context(cannot)?)
                .local_addr()?;
            args.peer_address.get_or_insert(bound.into());
        }
        let (offers, schedule, calls, indexes) = Default::default();
        Ok((
            Self {
                args,
                tls: Tls::new()?,
                offers,
                schedule,
                calls,
                indexes,
            },
            door,
        ))
    }

    pub(crate) fn fence(&self) -> Fence {
        self.args.fence()
    }

    pub(crate) fn quota(&self) -> Quota {
        Quota::each(usize::from(self.args.peer_quota) << 20)
    }

    /// What others need to reach a member here.
    pub(crate) fn card(&self, member: &Member) -> Result<Card, Error> {
        let endpoint = self.args.peer_address.clone().ok_or_else(|| {
            Error::Invalid("this personal server does not listen for peers; start it with --peer-listen IP:PORT".into())
        })?;
        Ok(Card {
            key: member.device.key.public(),
            endpoint,
        })
    }
}
