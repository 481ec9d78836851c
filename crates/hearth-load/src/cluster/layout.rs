//! A cluster's addresses and certificate, chosen once and kept in its folder.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Spec;
use super::ports::claim_port;
use super::process::run_to_end;
use crate::workload::zone_of;

const FILE: &str = "layout.json";
pub(crate) const CERTIFICATE: &str = "certificate.pem";
pub(super) const KEY: &str = "key.pem";

const MOST_RELAYS: u8 = 32;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Layout {
    pub(super) nodes: Vec<Addresses>,
    pub(super) relays: Vec<SocketAddr>,
    /// Where each relay serves its metrics.
    #[serde(skip)]
    pub(super) relay_metrics: Vec<SocketAddr>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Addresses {
    pub(super) client: SocketAddr,
    pub(super) peer: SocketAddr,
    pub(super) admin: SocketAddr,
    /// What peers dial, if a proxy stands in front of `peer`.
    pub(super) proxy: Option<SocketAddr>,
}

impl Layout {
    /// The layout of the cluster in `spec`'s folder, which is initialised if it has none.
    pub(super) fn open(spec: &Spec) -> Result<Self> {
        let mut layout = match fs::read(spec.folder.join(FILE)) {
            Ok(bytes) => serde_json::from_slice(&bytes)?,
            Err(_) => Self::init(spec)?,
        };
        // Relays have no state, so their number may change from run to run.
        let relays = spec.relay_cores.len();
        ensure!(
            relays <= MOST_RELAYS.into(),
            "too many relays for one machine"
        );
        layout.relays.clear();
        for ip in layout.relay_ips().take(relays) {
            layout.relays.push(claim_port(ip)?);
            layout.relay_metrics.push(claim_port(ip)?);
        }
        Ok(layout)
    }

    fn init(spec: &Spec) -> Result<Self> {
        let mut layout = Self::default();
        for _ in &spec.node_cores {
            layout.add_node(spec)?;
        }

        fs::create_dir_all(&spec.folder)?;
        let nodes = layout.nodes.iter().map(Addresses::to_string);
        let shape = (spec.replicas, spec.shards, spec.zones);
        let mut command = init_command(&spec.hearth, &spec.folder, shape, nodes);
        if spec.tls {
            layout.certify(&spec.folder)?;
            command.args(tls_arguments(&spec.folder));
        }
        run_to_end(&mut command)?;
        fs::write(spec.folder.join(FILE), serde_json::to_vec(&layout)?)?;
        Ok(layout)
    }

    /// Chooses the addresses of one more node.
    pub(super) fn add_node(&mut self, spec: &Spec) -> Result<Addresses> {
        let subnet = match self.nodes.first().map(|node| node.client.ip()) {
            Some(IpAddr::V4(ip)) => ip.octets()[2],
            _ => rand::random_range(1..=u8::MAX),
        };
        let number =
            u8::try_from(self.nodes.len() + 1).context("too many nodes for one machine")?;
        // Only Linux gives every address of 127.0.0.0/8 to the loopback device.
        let ip = IpAddr::V4(match cfg!(target_os = "linux") {
            true => Ipv4Addr::new(127, 0, subnet, number),
            false => Ipv4Addr::LOCALHOST,
        });
        let addresses = Addresses {
            client: claim_port(ip)?,
            peer: claim_port(ip)?,
            admin: claim_port(ip)?,
            proxy: spec.proxies.map(|_| claim_port(ip)).transpose()?,
        };
        self.nodes.push(addresses);
        Ok(addresses)
    }

    /// The addresses that relays may have: the last of the nodes' subnet.
    fn relay_ips(&self) -> impl Iterator<Item = IpAddr> + use<> {
        let node = self.nodes[0].client.ip();
        (255 - MOST_RELAYS..255).map(move |number| match node {
            IpAddr::V4(ip) if cfg!(target_os = "linux") => [127, 0, ip.octets()[2], number].into(),
            _ => node,
        })
    }

    fn certify(&self, folder: &Path) -> Result<()> {
        let nodes = self.nodes.iter().map(|node| node.client.ip());
        certify(folder, nodes.chain(self.relay_ips()))
    }
}

/// The command that writes a cluster of these nodes into `folder`.
pub(crate) fn init_command(
    hearth: &Path,
    folder: &Path,
    (replicas, shards, zones): (u32, Option<u16>, u32),
    nodes: impl Iterator<Item = String>,
) -> Command {
    let mut command = Command::new(hearth);
    command.args(["cluster", "init", "--anyone-may-found", "--dir"]);
    command.arg(folder).arg(format!("--replicas={replicas}"));
    command.args(shards.map(|shards| format!("--shards={shards}")));
    for (place, addresses) in nodes.enumerate() {
        let zone = (zones > 1).then(|| format!(",zone={}", zone_of(place, zones)));
        command.arg(format!("--node={addresses}{}", zone.unwrap_or_default()));
    }
    command
}

/// Writes one certificate for all these addresses into `folder`, with its key.
pub(crate) fn certify(folder: &Path, ips: impl Iterator<Item = IpAddr>) -> Result<()> {
    // The library's own choice is P-384, which costs a client several times as much to check.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let names = Vec::from_iter(ips.map(|ip| ip.to_string()));
    let certificate = rcgen::CertificateParams::new(names)?.self_signed(&key)?;
    fs::write(folder.join(CERTIFICATE), certificate.pem())?;
    Ok(fs::write(folder.join(KEY), key.serialize_pem())?)
}

/// What makes a node or a relay show the cluster's certificate.
pub(crate) fn tls_arguments(folder: &Path) -> [std::ffi::OsString; 4] {
    [
        "--tls-certificate".into(),
        folder.join(CERTIFICATE).into(),
        "--tls-key".into(),
        folder.join(KEY).into(),
    ]
}

impl Addresses {
    fn all(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        [self.client, self.peer, self.admin]
            .into_iter()
            .chain(self.proxy)
    }
}

/// As `--node` takes them.
impl std::fmt::Display for Addresses {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let all: Vec<_> = self.all().map(|address| address.to_string()).collect();
        f.write_str(&all.join(","))
    }
}
