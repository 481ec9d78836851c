//! What the checker can be told about a cluster that the tool did not start.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hearth_core::GroupId;
use ureq::tls::{PemItem, RootCerts, TlsConfig};

use super::Options;
use crate::check::Outage;
use crate::clock::{self, Clock};
use crate::cluster::Placement;

pub(super) const REPLY_WAIT: Duration = Duration::from_secs(30);

/// Reads the spans in which no group had a majority. Each line is two times, in seconds since 1970.
pub(super) fn outages(file: &Path, clock: Clock) -> Result<Vec<Outage>> {
    let origin_s = clock.unix_s(0);
    let outage = |line: &str| {
        let times: Result<Vec<f64>, _> = line.split_whitespace().map(str::parse).collect();
        match times.as_deref() {
            Ok(&[from, to]) if 0.0 <= from && from < to && to < f64::from(u32::MAX) => Ok(Outage {
                groups: None,
                from_us: clock::seconds(from - origin_s),
                to_us: clock::seconds(to - origin_s),
            }),
            _ => bail!("{line:?} is not a start and an end, in seconds since 1970"),
        }
    };
    let read = || -> Result<Vec<Outage>> {
        let text = std::fs::read_to_string(file)?;
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        let mut outages = lines.map(outage).collect::<Result<Vec<_>>>()?;
        outages.sort_by_key(|outage| outage.from_us);
        Ok(outages)
    };
    read().with_context(|| format!("cannot use {}", file.display()))
}

/// Asks one node's admin port which nodes hold a group.
#[derive(Clone)]
pub(crate) struct Locator {
    agent: ureq::Agent,
    url: String,
    token: String,
    nodes: usize,
}

impl Locator {
    pub(super) fn new(options: &Options, roots: Option<&str>) -> Result<Option<Self>> {
        let Some(url) = &options.outside.admin else {
            return Ok(None);
        };
        let token = match &options.outside.token_file {
            Some(path) => {
                ensure!(
                    url.starts_with("https://"),
                    "a token needs an https:// --admin"
                );
                std::fs::read_to_string(path).context("cannot read --token-file")?
            }
            None => String::new(),
        };
        let nodes = options.outside.nodes.len();
        let locator = Self::at(url, &token, roots.unwrap_or_default(), nodes, REPLY_WAIT);
        // A wrong address or token should not cost a whole run.
        locator.get("/status")?;
        Ok(Some(locator))
    }

    pub(crate) fn at(url: &str, token: &str, roots: &str, nodes: usize, limit: Duration) -> Self {
        let pem = ureq::tls::parse_pem(roots.as_bytes());
        let roots = pem.filter_map(|item| match item {
            Ok(PemItem::Certificate(certificate)) => Some(certificate),
            _ => None,
        });
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider)
            .root_certs(RootCerts::from(roots));
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .timeout_global(Some(limit))
            .tls_config(tls.build());
        Self {
            agent: config.build().into(),
            url: url.trim_end_matches('/').into(),
            token: token.trim().into(),
            nodes,
        }
    }

    pub(super) fn placement(&self, group: GroupId) -> Result<Placement> {
        Ok(serde_json::from_str(
            &self.get(&format!("/groups/{group}"))?,
        )?)
    }

    /// The places in `--node` of the nodes that hold `group`.
    pub(super) fn replicas(&self, group: GroupId) -> Result<Vec<usize>> {
        let placement = self.placement(group)?;
        let place = |number: usize| {
            let place = number.checked_sub(1).filter(|place| *place < self.nodes);
            place.with_context(|| format!("node {number} holds {group}, and is not in --node"))
        };
        placement.replicas.into_iter().map(place).collect()
    }

    pub(crate) fn get(&self, path: &str) -> Result<String> {
        let request = self.agent.get(format!("{}{path}", self.url));
        let reply = request
            .header("Authorization", format!("Bearer {}", self.token))
            .call();
        let body = reply.and_then(|mut reply| reply.body_mut().read_to_string());
        body.with_context(|| format!("cannot ask {} for {path}", self.url))
    }
}
