//! Getting the domain's certificate by ACME, and renewing it.
//!
//! The authority checks the domain by a TLS handshake on the HTTPS port itself (RFC 8737), so no other port is needed.
//! Authorities shut out those who ask too often. So a failure never ends this process, which a supervisor would
//! start again at once, and a wrong clock cannot make a new certificate look due.

use std::convert::Infallible;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use hearth_client::{certificates_in, tls_provider};
use hearth_core::Hash;
use hearth_core::backoff::Backoff;
use hearth_server::Tls;
use hyper::Uri;
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, NewAccount, NewOrder, Order,
    OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, KeyPair};
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::time::{sleep, timeout};
use x509_cert::der::Decode;

use super::domain::Domain;
use super::https::Https;
use super::proxy::{ACME_ALPN, Certificates};
use crate::new_file::replace_file;

pub(super) const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";
/// The pause after a failure. Let's Encrypt allows five failures an hour.
const PAUSE: Backoff = Backoff::new(120_000, 3_600_000);
const ORDER_PATIENCE: Duration = Duration::from_secs(300);
const POLLING: RetryPolicy = RetryPolicy::new().timeout(Duration::from_secs(120));
/// How often the date is looked at, since it may leap.
const LOOK_PERIOD: Duration = Duration::from_secs(3600);

/// One authority, and the domain that it is to certify.
pub(super) struct Acme {
    directory: String,
    https: Https,
    name: String,
    /// Each authority has its own, so a trial's certificate is not shown after a change to a real one.
    folder: PathBuf,
}

/// When a certificate is to be renewed: once a third of its life is left.
struct Renewal {
    due: SystemTime,
    third: Duration,
}

impl Acme {
    pub(super) fn new(
        url: &Uri,
        ca: Option<&Path>,
        domain: &Domain,
        folder: &Path,
    ) -> Result<Self> {
        let (directory, name) = (url.to_string(), domain.name.clone());
        ensure!(
            url.scheme_str() == Some("https"),
            "an ACME directory's URL begins with https://"
        );
        ensure!(
            directory != LETS_ENCRYPT || domain.is_public(),
            "Let's Encrypt does not certify {name}; give a public name of yours, or --tls-certificate"
        );
        let authority = Hash::of(&[directory.as_bytes()]).to_string();
        Ok(Self {
            folder: folder.join("acme").join(&authority[..12]),
            https: Https::trusting(ca)?,
            directory,
            name,
        })
    }

    pub(super) async fn keep_renewing(&self, certificates: &Certificates) -> Infallible {
        let mut due = SystemTime::UNIX_EPOCH;
        match self.show(certificates) {
            Ok(renewal) => due = renewal.due,
            Err(error) if self.file().exists() => tracing::error!("{error:#}"),
            Err(_) => {}
        }
        let mut setbacks = 0;
        loop {
            while let Ok(left) = due.duration_since(SystemTime::now()) {
                sleep(left.min(LOOK_PERIOD)).await;
            }
            let (name, directory) = (&self.name, &self.directory);
            tracing::info!("asking {directory} for a certificate for {name}");
            let renewed = async {
                let pem = timeout(ORDER_PATIENCE, self.order(certificates)).await;
                let pem = pem.context("the authority has not answered in time")??;
                renewal_of(pem.as_bytes())?;
                replace_file(&self.file(), pem.as_bytes())?;
                self.show(certificates)
            };
            let renewed = renewed.await;
            certificates.challenge.send_replace(None);
            match renewed {
                Ok(renewal) => {
                    tracing::info!("{name} has a new certificate");
                    (due, setbacks) = (renewal.due, 0);
                    sleep(renewal.third).await;
                }
                Err(error) => {
                    let pause = Duration::from_millis(PAUSE.ms(setbacks));
                    setbacks += 1;
                    tracing::error!(
                        "cannot get a certificate: {error:#}; check that port 443 of {name} leads to this \
                         program. The next try is in {}",
                        humantime::format_duration(pause)
                    );
                    sleep(pause).await;
                }
            }
        }
    }

    /// It holds the key and the chain, so that the two are replaced in one step.
    fn file(&self) -> PathBuf {
        self.folder.join(format!("{}.pem", self.name))
    }

    fn show(&self, certificates: &Certificates) -> Result<Renewal> {
        let (certificate, key) = (self.file(), self.file());
        certificates.show(&Tls { certificate, key })?;
        renewal_of(&fs::read(self.file())?)
    }

    /// Gives a new key and its chain.
    async fn order(&self, certificates: &Certificates) -> Result<String> {
        let mut order = self.open_order().await?;
        let mut authorizations = order.authorizations();
        while let Some(authorization) = authorizations.next().await {
            let mut authorization = authorization?;
            if authorization.status == AuthorizationStatus::Valid {
                continue;
            }
            let challenge = authorization.challenge(ChallengeType::TlsAlpn01);
            let mut challenge = challenge.context("the authority does not offer tls-alpn-01")?;
            let answer = self.answer(challenge.key_authorization().digest().as_ref())?;
            certificates.challenge.send_replace(Some(answer.into()));
            challenge.set_ready().await?;
        }
        let status = order.poll_ready(&POLLING).await;
        if !matches!(status, Ok(OrderStatus::Ready)) {
            // The reason is with the challenge, and seldom with the order.
            if let Some(Ok(mut authorization)) = order.authorizations().next().await
                && let Ok(state) = authorization.refresh().await
                && let Some(problem) = state.challenges.iter().find_map(|it| it.error.as_ref())
            {
                bail!("{problem}");
            }
            bail!("the order is {:?}", status?);
        }
        let key = order.finalize().await?;
        Ok(key + &order.poll_certificate(&POLLING).await?)
    }

    /// An account that is unreadable, or that the authority no longer knows, is replaced. It holds nothing.
    async fn open_order(&self) -> Result<Order> {
        let names = [Identifier::Dns(self.name.clone())];
        let (order, path) = (NewOrder::new(&names), self.folder.join("account.json"));
        let builder = || Account::builder_with_http(Box::new(self.https.clone()));
        let stored = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => serde_json::from_slice(&read?).ok(),
        };
        if let Some(credentials) = stored {
            let account = builder().from_credentials(credentials).await?;
            match account.new_order(&order).await {
                Err(instant_acme::Error::Api(problem))
                    if (problem.r#type.as_ref())
                        .is_some_and(|it| it.ends_with(":accountDoesNotExist")) => {}
                order => return Ok(order?),
            }
        }
        let terms = NewAccount {
            contact: &[],
            terms_of_service_agreed: true,
            only_return_existing: false,
        };
        let (account, credentials) =
            (builder().create(&terms, self.directory.clone(), None)).await?;
        fs::create_dir_all(&self.folder)?;
        replace_file(&path, &serde_json::to_vec(&credentials)?)?;
        Ok(account.new_order(&order).await?)
    }

    /// A certificate of our own making that holds `digest`.
    fn answer(&self, digest: &[u8]) -> Result<ServerConfig> {
        let (key, provider) = (KeyPair::generate()?, Arc::new(tls_provider()));
        let mut params = CertificateParams::new([self.name.clone()])?;
        params.custom_extensions = vec![CustomExtension::new_acme_identifier(digest)];
        let chain = vec![params.self_signed(&key)?.into()];
        // The usual way of pairing the two refuses the extension, which is critical.
        let key = (provider.key_provider).load_private_key(PrivateKeyDer::from(key))?;
        let resolver = SingleCertAndKey::from(CertifiedKey::new(chain, key));
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![ACME_ALPN.into()];
        Ok(config)
    }
}

fn renewal_of(pem: &[u8]) -> Result<Renewal> {
    let chain = certificates_in(pem)?;
    let certificate =
        x509_cert::Certificate::from_der(chain.first().context("the chain is empty")?)?;
    let validity = certificate.tbs_certificate().validity();
    let [from, until] = [validity.not_before, validity.not_after].map(|it| it.to_unix_duration());
    let third = (until.saturating_sub(from) / 3).max(Duration::from_secs(1));
    let due = SystemTime::UNIX_EPOCH + until.saturating_sub(third);
    Ok(Renewal { due, third })
}
