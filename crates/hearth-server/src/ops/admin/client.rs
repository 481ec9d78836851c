//! A blocking client of a node's admin port.

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use hearth_client::{Address, certificates_in};
use hearth_core::wire::Problem;
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::tls::{Certificate, TlsConfig};

use super::{access, new_tokens};
use crate::ops::orders::is_authority_of;
use crate::{Config, credentials};

const CONNECT_WAIT: Duration = Duration::from_secs(5);
/// How long a node may be silent, before its reply or in the middle of it.
const REPLY_WAIT: Duration = Duration::from_secs(90);
/// The same for a backup that follows the cluster, which can ask another node.
const FOLLOW_WAIT: Duration = Duration::from_secs(15);

/// Which node a command asks, and with what token.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "The node to ask")]
pub struct AdminArgs {
    /// A node's configuration, which gives its admin address and the token.
    #[arg(long, value_name = "FILE", env = "HEARTH_CONFIG")]
    pub config: Option<PathBuf>,
    /// Its admin address, such as https://one.example.org:7702.
    #[arg(long, value_name = "URL", env = "HEARTH_ADMIN")]
    pub admin: Option<Address>,
    /// A copy of its credentials/admin.token.
    #[arg(long, value_name = "FILE", env = "HEARTH_ADMIN_TOKEN_FILE")]
    pub token_file: Option<PathBuf>,
    /// Trusts only this PEM file's certificates, and not the system's.
    #[arg(long, value_name = "FILE", env = "HEARTH_ADMIN_CA")]
    pub admin_ca: Option<PathBuf>,
}

impl AdminArgs {
    /// A client of the node that the flags name.
    pub fn client(&self) -> Result<AdminClient> {
        let config = self.config.as_deref().map(Config::load).transpose()?;
        let listen = config.as_ref().map(|config| config.admin_listen);
        let address = match (self.admin.clone(), listen) {
            (Some(address), _) => address,
            (None, Some(listen)) if listen.ip().is_loopback() => listen.into(),
            (None, Some(listen)) => bail!(
                "the admin port {listen} has TLS; add --admin https://NAME:{}, with the name in \
                 the node's certificate",
                listen.port()
            ),
            (None, None) => bail!("name a node with --config, or with --admin and --token-file"),
        };
        ensure!(
            address.tls || access::is_loopback(&address.host),
            "{} is another machine, so the token would travel in the clear; use https://",
            address.host
        );
        let token = match (&self.token_file, &config) {
            (Some(path), _) => access::read_token(path)?,
            (None, Some(config)) => {
                access::read_token(&config.credentials.join(credentials::ADMIN_TOKEN))?
            }
            (None, None) => bail!("give the admin token with --token-file, or with --config"),
        };
        let roots = match &self.admin_ca {
            Some(path) => std::fs::read(path)
                .and_then(|pem| certificates_in(&pem))
                .with_context(|| format!("cannot use the certificates in {}", path.display()))?,
            None if address.tls => rustls_native_certs::load_native_certs().certs,
            None => Vec::new(),
        };
        let client = |token: &String| AdminClient::new(&address, token, &roots);
        let drawn = self.token_file.as_deref().map(new_tokens::noted);
        let mut drawn = drawn.iter().flatten().map(client);
        let taken = drawn.find(|it| it.download("/orders/book").is_ok());
        let client = taken.unwrap_or_else(|| client(&token));
        // Otherwise the configuration gives the address or the token, and no other cluster takes the two together.
        if let (Some(config), Some(_), Some(_)) = (&config, &self.admin, &self.token_file) {
            client.ensure_of_cluster(config)?;
        }
        Ok(client)
    }
}

/// Asks one node. A refusal comes back as an error with the node's own words.
pub struct AdminClient {
    agent: ureq::Agent,
    url: String,
    authorization: String,
    view_token: String,
}

impl AdminClient {
    fn new(address: &Address, token: &str, roots: &[CertificateDer]) -> Self {
        let roots = roots.iter().map(|it| Certificate::from_der(it).to_owned());
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(credentials::provider())
            .root_certs(roots.into());
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .max_idle_connections_per_host(10)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_WAIT))
            .timeout_per_read(Some(REPLY_WAIT))
            .timeout_per_write(Some(REPLY_WAIT))
            .tls_config(tls.build());
        Self {
            agent: config.build().into(),
            url: address.to_string().replacen("ws", "http", 1),
            view_token: access::view_token(token),
            authorization: format!("Bearer {token}"),
        }
    }

    /// Fails unless the node is of the same cluster as the one that `config` describes.
    fn ensure_of_cluster(&self, config: &Config) -> Result<()> {
        ensure!(
            is_authority_of(self, &config.credentials)?,
            "--config or HEARTH_CONFIG names a node of one cluster, and --admin or HEARTH_ADMIN names {}, \
             which is of another; leave out or unset the one that you do not mean",
            self.url
        );
        Ok(())
    }

    /// Shows this token from now on.
    pub(crate) fn use_token(&mut self, token: &str) {
        (self.view_token, self.authorization) =
            (access::view_token(token), format!("Bearer {token}"));
    }

    pub(crate) fn authorization(&self) -> &str {
        &self.authorization
    }

    /// The link that opens the status page, signed in.
    pub fn page(&self) -> String {
        format!("{}/#{}", self.url, self.view_token)
    }

    /// Asks for `path`, such as `/status`.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.json(self.download(path)?)
    }

    /// Sends `input` to `path` as JSON.
    pub fn post<T: DeserializeOwned>(&self, path: &str, input: &impl Serialize) -> Result<T> {
        self.json(self.send(path, serde_json::to_vec(input)?, REPLY_WAIT)?)
    }

    /// The same for a backup that follows the cluster, whose answers are binary and come soon.
    pub(crate) fn ask<T: DeserializeOwned>(&self, path: &str, input: &impl Serialize) -> Result<T> {
        let mut body = self.send(path, serde_json::to_vec(input)?, FOLLOW_WAIT)?;
        let (mut bytes, unread) = (Vec::new(), || self.unread());
        body.read_to_end(&mut bytes).with_context(unread)?;
        postcard::from_bytes(&bytes).with_context(unread)
    }

    pub(crate) fn url(&self) -> &str {
        &self.url
    }

    fn send(&self, path: &str, input: Vec<u8>, wait: Duration) -> Result<impl BufRead + use<>> {
        let request = self.agent.post(format!("{}{path}", self.url));
        let request = request.header("authorization", &self.authorization);
        let request = request.config().timeout_per_read(Some(wait)).build();
        self.reply(request.content_type("application/json").send(input))
    }

    /// The answer to `path`, as it arrives.
    pub fn download(&self, path: &str) -> Result<impl BufRead + use<>> {
        let request = self.agent.get(format!("{}{path}", self.url));
        self.reply(request.header("authorization", &self.authorization).call())
    }

    fn reply(
        &self,
        response: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    ) -> Result<impl BufRead + use<>> {
        let url = &self.url;
        let response = response.map_err(|error| {
            anyhow!("no answer from {url} ({error}); check that the node is running")
        })?;
        let status = response.status();
        let body = BufReader::new(response.into_body().into_reader());
        if status.is_success() {
            return Ok(body);
        }
        match serde_json::from_reader::<_, Problem>(body) {
            Ok(problem) => Err(problem.into()),
            Err(_) => bail!("{url} answered {status}"),
        }
    }

    fn json<T: DeserializeOwned>(&self, body: impl BufRead) -> Result<T> {
        serde_json::from_reader(body).with_context(|| self.unread())
    }

    fn unread(&self) -> String {
        format!("cannot read the answer from {}", self.url)
    }
}
