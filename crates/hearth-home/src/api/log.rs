//! Where a group's whole log can be had. It can be gigabytes, so it does not pass through the
//! personal server; and the device's secret is read from its file, so no key crosses the API.

use std::sync::Arc;

use hearth_client::Network;
use hearth_client::replay::Request;
use hearth_core::{Blob, Device, Did, GroupId, PublicKey, Signature};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::fence::Fence;
use crate::keys::KeyFiles;

/// Asks how to read a group's log from its host.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct LocateLog {
    /// The group.
    pub group: String,
}

/// A group's host, and the device that may read there.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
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
    #[schemars(with = "serde_json::Value")]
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

impl LogLocation {
    pub(crate) fn request(self, keys: &KeyFiles) -> Result<Request, Error> {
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
