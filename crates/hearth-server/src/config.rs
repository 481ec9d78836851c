//! A node's settings: one TOML file.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hearth_core::Did;
use ip_network::IpNetwork;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Tls;
use crate::api::Limits;
use crate::files::{folder_of, read_text};

/// A node's settings. In the file, paths are relative to the file's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    /// The folder for all that the node stores.
    pub data: PathBuf,
    /// The folder with the node's keys and certificates, which must outlive `data`.
    pub credentials: PathBuf,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// Where other nodes connect. Links to them leave from this IP address too.
    pub peer_listen: SocketAddr,
    /// Where the operator connects. Any address but loopback is served with `tls`.
    pub admin_listen: SocketAddr,
    /// The members who may found groups.
    pub founders: Vec<Did>,
    /// Whether everyone else may too, which spares the operator that list. It is off since each group takes
    /// disk that the operator pays for. Turn it on where only known people can connect (journal/safe-defaults.md).
    pub anyone_may_found: bool,
    /// Whether a proxy ends clients' TLS, so that `listen` may be plain on any address. That spares the node
    /// its handshakes. It is off since a plain port shows private groups to anyone on the way. Turn it on where
    /// only the proxy can reach `listen` (journal/who-answers.md).
    pub behind_proxy: bool,
    /// The URLs at which proxies end clients' TLS for this node. Once any relay is revoked, clients refuse any other.
    pub proxy_urls: Vec<String>,
    /// The most connections from one IPv4 address or IPv6 /64, unless a proxy is in front.
    pub connections_per_address: u32,
    /// The networks where that does not apply.
    pub trusted_networks: Vec<IpNetwork>,
    /// The memory for all the long messages that clients have begun to send.
    pub half_received_mib: u32,
    /// The size that the write-ahead log is compacted down to.
    pub log_mib: u32,
    /// The same while a peer is away. One that misses more catches up by snapshot.
    pub lagging_log_mib: u32,
    /// The most disk space for cached texts. Without it, they may take what the logs leave.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub body_cache_mib: Option<u32>,
    /// The same for attachments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment_cache_mib: Option<u32>,
    /// The certificate for clients.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<Tls>,
    /// Each node's number, and the `host:port` that it is dialled at.
    #[serde(deserialize_with = "peers")]
    pub peers: BTreeMap<u16, String>,
}

/// The file ends with this table, so a setting that is added at its end lands here.
fn peers<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<u16, String>, D::Error> {
    let peer = |(key, value): (String, toml::Value)| match (key.parse(), value) {
        (Ok(node), toml::Value::String(address)) => Ok((node, address)),
        _ => Err(D::Error::custom(format!(
            "`{key}` is under [peers], which takes only lines such as `2 = \"host:port\"`; if it is \
             a setting, move it above the first line in square brackets"
        ))),
    };
    toml::Table::deserialize(from)?
        .into_iter()
        .map(peer)
        .collect()
}

impl Default for Config {
    fn default() -> Self {
        let loopback = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let consensus = hearth_replica::consensus::Config::default();
        let limits = Limits::default();
        Self {
            data: "data".into(),
            credentials: "credentials".into(),
            listen: loopback(7700),
            peer_listen: loopback(7701),
            admin_listen: loopback(7702),
            founders: Vec::new(),
            anyone_may_found: false,
            behind_proxy: false,
            proxy_urls: Vec::new(),
            connections_per_address: limits.connections_per_address,
            trusted_networks: limits.trusted_networks,
            half_received_mib: limits.half_received_mib,
            log_mib: (consensus.log_bytes >> 20) as u32,
            lagging_log_mib: (consensus.lagging_log_bytes >> 20) as u32,
            body_cache_mib: None,
            attachment_cache_mib: None,
            tls: None,
            peers: BTreeMap::new(),
        }
    }
}

impl Config {
    /// Reads the file at `path`. It is checked once flags have had their say.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || {
            let text = read_text(path)?;
            // A full disk leaves such a file, and the defaults would put the node at other addresses.
            ensure!(
                !text.parse::<toml::Table>()?.is_empty(),
                "it has no settings; put them back from a copy"
            );
            let mut config: Self = toml::from_str(&text)?;
            let folder = folder_of(path)?;
            config.paths().for_each(|path| *path = folder.join(&*path));
            anyhow::Ok(config)
        };
        read().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<()> {
        let (mut config, folder) = (self.clone(), folder_of(path)?);
        for path in config.paths() {
            *path = path.strip_prefix(&folder).unwrap_or(path).into();
        }
        fs::write(path, toml::to_string_pretty(&config)?)
            .and_then(|()| fs::File::open(path)?.sync_all())
            .and_then(|()| crate::files::sync_name(path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Refuses settings that are not safe.
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.listen.ip().is_loopback() || self.tls.is_some() || self.behind_proxy,
            "`listen` is {}, which other machines can reach, so it needs TLS; add [tls] with \
             `certificate` and `key`, or set `behind_proxy = true` if a proxy ends TLS",
            self.listen
        );
        ensure!(
            self.admin_listen.ip().is_loopback() || self.tls.is_some(),
            "`admin_listen` is {}, which other machines can reach, so it needs TLS; add [tls] \
             with `certificate` and `key`, or use a loopback address",
            self.admin_listen
        );
        ensure!(
            !self.credentials.starts_with(&self.data),
            "`credentials` is inside `data`, and would be lost with it; move it out"
        );
        ensure!(
            (1..=self.lagging_log_mib).contains(&self.log_mib),
            "`log_mib` must be at least 1, and at most `lagging_log_mib`"
        );
        crate::api::proxy_urls(&self.proxy_urls)?;
        self.limits().check()
    }

    /// What clients may take.
    pub fn limits(&self) -> Limits {
        Limits {
            connections_per_address: self.connections_per_address,
            trusted_networks: self.trusted_networks.clone(),
            half_received_mib: self.half_received_mib,
        }
    }

    /// The budgets for consensus.
    pub(crate) fn consensus(&self) -> hearth_replica::consensus::Config {
        let usual = hearth_replica::consensus::Config::default();
        let log_bytes = u64::from(self.log_mib) << 20;
        hearth_replica::consensus::Config {
            log_bytes,
            lagging_log_bytes: u64::from(self.lagging_log_mib) << 20,
            segment_bytes: usual.segment_bytes.min(log_bytes / 4),
            ..usual
        }
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls = self.tls.iter_mut();
        let tls = tls.flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        [&mut self.data, &mut self.credentials]
            .into_iter()
            .chain(tls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        let checked = Config::load(file.path()).and_then(|config| config.check());
        format!("{:#}", checked.unwrap_err())
    }

    #[test]
    fn a_saved_file_loads_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("config.toml");
        let config = Config {
            data: folder.path().join("data"),
            credentials: "/etc/hearth".into(),
            peers: [(1, "one:7701".into())].into(),
            ..Config::default()
        };
        config.save(&path).unwrap();
        assert!(
            fs::read_to_string(&path)
                .unwrap()
                .contains("data = \"data\"")
        );
        assert_eq!(Config::load(&path).unwrap(), config);
    }

    #[test]
    fn an_unknown_key_is_named() {
        assert!(refusal("lisen = 1").contains("unknown field `lisen`"));
    }

    #[test]
    fn a_setting_at_the_end_of_the_file_is_said_to_be_under_peers() {
        let text = toml::to_string_pretty(&Config::default()).unwrap() + "body_cache_mib = 500";
        assert!(refusal(&text).contains("`body_cache_mib` is under [peers]"));
    }

    #[test]
    fn unsafe_settings_are_refused() {
        assert!(refusal("listen = '0.0.0.0:1'").contains("needs TLS"));
        assert!(refusal("admin_listen = '0.0.0.0:1'").contains("loopback"));
        assert!(refusal("proxy_urls = ['ws://a']").contains("wss://"));
        assert!(refusal("half_received_mib = 1").contains("at least 2"));
        assert!(refusal("credentials = 'data/keys'").contains("move it out"));
    }
}
