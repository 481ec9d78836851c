//! Where a group's whole log can be had. It can be gigabytes, so it does not pass through the
//! personal server; and the device's secret is read from its file, so no key crosses the API.

use std::sync::Arc;

use hearth_client::Network;
use hearth_client::replay::Request;
use hearth_core::{Blob, Device, Did, GroupId, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::fence::Fence;
use crate::home::Home;
use crate::keys::KeyFiles;
use crate::members::Member;

/// Asks how to read a group's log from its host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateLog {
    /// The group.
    pub group: String,
}

/// A group's host, and the device that may read there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogLocation {
    /// The group's id.
    pub group: GroupId,
    /// The host's servers.
    pub servers: Vec<String>,
    /// The host's key, if it is known.
    pub host: Option<PublicKey>,
    /// The serial of its newest signing key so far.
    pub serial: u32,
    /// The certificates to trust (PEM), if not the system's.
    pub roots: Option<Blob>,
    /// What the servers' greetings are checked against.
    #[serde(default)]
    pub vetting: hearth_client::Vetting,
    /// If the servers came from an invite, the only private networks in which they may be dialled.
    #[serde(default)]
    pub fence: Option<Vec<String>>,
    /// The member.
    pub author: Did,
    /// The device's key.
    pub key: PublicKey,
    /// The root key's signature over that key.
    pub grant: Option<Signature>,
}

impl Home {
    pub(crate) async fn locate_log(
        &self,
        member: &Member,
        group: &str,
    ) -> Result<LogLocation, Error> {
        let group = self.group_named(member, group).await?;
        let link = self.link.lock();
        if link.servers().is_empty() {
            let why = "no server is known; start the personal server with --server ADDRESS";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(LogLocation {
            group,
            servers: link.servers(),
            host: link.host_key(),
            serial: link.host().serial,
            roots: link.network().roots().cloned(),
            vetting: link.network().vetting(),
            fence: (link.host().is_fenced).then(|| {
                link.host()
                    .fence
                    .0
                    .iter()
                    .map(ToString::to_string)
                    .collect()
            }),
            author: member.did,
            key: member.device.key.public(),
            grant: member.device.grant,
        })
    }
}

impl LogLocation {
    pub(super) fn request(self, keys: &KeyFiles) -> Result<Request, Error> {
        let servers = self.servers.iter().map(|address| address.parse());
        let mut network =
            Network::new(servers.collect::<Result<_, _>>()?).with_vetting(self.vetting);
        if let Some(pem) = &self.roots {
            network = network.with_roots(pem)?;
        }
        if let Some(networks) = &self.fence {
            let networks = networks.iter().filter_map(|it| it.parse().ok());
            network = network.with_dialer(Arc::new(Fence(networks.collect())));
        }
        let missing = || Error::NotFound(format!("the file of the key {} is missing", self.key));
        let member = Device {
            author: self.author,
            key: keys.load(self.key)?.ok_or_else(missing)?.key(),
            grant: self.grant,
        };
        Ok(Request {
            host: self.host,
            serial: self.serial,
            member: Some(member),
            ..Request::new(network, self.group)
        })
    }
}
