//! Getting the domain's certificate by ACME, and renewing it.
//!
//! The authority checks the domain by a TLS handshake on the HTTPS port itself (RFC 8737), so no other port is needed.
//! Authorities shut out those who ask too often. So a failure never ends this process, which a supervisor would
//! start again at once, and a wrong clock cannot make a new certificate look due. Nor is one that was issued ever
//! ordered again because it could not be fetched or stored.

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
use hyper::Uri;
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, NewAccount, NewOrder, Order,
    OrderStatus, Problem, RetryPolicy,
};
use rcgen::{
    CertificateParams, CustomExtension, DistinguishedName, KeyPair, PKCS_ECDSA_P384_SHA384,
};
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
/// The longest that an authority can ask for.
const LONGEST_PAUSE: Duration = Duration::from_secs(7 * 24 * 3600);
/// The pause after a certificate could not be stored.
const STORING_PAUSE: Backoff = Backoff::new(1_000, 60_000);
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

impl Renewal {
    /// The wait until then. A certificate that was `obtained` by this process serves for a third at least, unless the
    /// date has been put back by as much.
    fn left(&self, obtained: Option<SystemTime>, now: SystemTime) -> Duration {
        let age = obtained.map(|it| now.duration_since(it).unwrap_or_else(|it| it.duration()));
        let least = age.map_or(Duration::ZERO, |it| self.third.saturating_sub(it));
        self.due.duration_since(now).unwrap_or_default().max(least)
    }

    /// It goes by the date, since the clock of timers stops while the machine sleeps.
    async fn until_due(&self, obtained: Option<SystemTime>) {
        while let left = self.left(obtained, SystemTime::now())
            && !left.is_zero()
        {
            sleep(left.min(LOOK_PERIOD)).await;
        }
    }
}

/// An order whose domain is proved, with its key. The authority may have issued its certificate.
struct Proved {
    order: Order,
    key: KeyPair,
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
        let stored = || show(&fs::read(self.file())?, certificates);
        match stored().with_context(|| format!("cannot use {}", self.file().display())) {
            Ok(renewal) => renewal.until_due(None).await,
            Err(error) if self.file().exists() => tracing::error!("{error:#}"),
            Err(_) => {}
        }
        loop {
            let (pem, renewal) = self.obtain(certificates).await;
            tracing::info!("{} has a new certificate", self.name);
            tokio::select! {
                biased;
                never = self.keep_stored(&pem) => match never {},
                () = renewal.until_due(Some(SystemTime::now())) => {}
            }
        }
    }

    /// It holds the key and the chain, so that the two are replaced in one step.
    fn file(&self) -> PathBuf {
        self.folder.join(format!("{}.pem", self.name))
    }

    async fn keep_stored(&self, pem: &str) -> Infallible {
        let mut setbacks = 0;
        while let Err(error) = replace_file(&self.file(), pem.as_bytes()) {
            if setbacks == 0 {
                let path = self.file();
                tracing::error!(
                    "cannot store the certificate in {}: {error}; mend that before you restart, since it is \
                     shown from memory until then",
                    path.display()
                );
            }
            sleep(Duration::from_millis(STORING_PAUSE.ms(setbacks))).await;
            setbacks += 1;
        }
        std::future::pending().await
    }

    /// Asks until there is a new certificate, and shows it.
    async fn obtain(&self, certificates: &Certificates) -> (String, Renewal) {
        let (mut setbacks, mut proved) = (0, None);
        let (name, directory) = (&self.name, &self.directory);
        if let Some(pause) = self.noted_pause() {
            wait(pause, "the authority has asked for a pause").await;
        }
        loop {
            tracing::info!("asking {directory} for a certificate for {name}");
            let fetched = timeout(ORDER_PATIENCE, self.fetch(&mut proved, certificates)).await;
            certificates.challenge.send_replace(None);
            let fetched = fetched.context("the authority has not answered in time");
            let shown = |pem: String| show(pem.as_bytes(), certificates).map(|it| (pem, it));
            let error = match fetched.flatten().and_then(shown) {
                Ok(obtained) => return obtained,
                Err(error) => error,
            };
            let asked = (self.https.asked_pause.send_replace(Duration::ZERO)).min(LONGEST_PAUSE);
            if !asked.is_zero() {
                self.note_pause(asked);
            }
            let pause = asked.max(Duration::from_millis(PAUSE.ms(setbacks)));
            setbacks += 1;
            wait(pause, &format!("{error:#}")).await;
        }
    }

    /// Keeps the end of a pause that the authority has asked for, so that a restart does not cut it short.
    fn note_pause(&self, pause: Duration) {
        let end = humantime::format_rfc3339_seconds(SystemTime::now() + pause).to_string();
        let write = |()| replace_file(&self.pause_file(), end.as_bytes());
        if let Err(error) = fs::create_dir_all(&self.folder).and_then(write) {
            tracing::warn!("cannot write {}: {error}", self.pause_file().display());
        }
    }

    /// What is left of that. One that is too long was noted under a wrong date.
    fn noted_pause(&self) -> Option<Duration> {
        let end = humantime::parse_rfc3339(&fs::read_to_string(self.pause_file()).ok()?).ok()?;
        let left = end.duration_since(SystemTime::now()).ok();
        left.filter(|it| *it <= LONGEST_PAUSE)
    }

    fn pause_file(&self) -> PathBuf {
        self.folder.join(format!("{}.pause", self.name))
    }

    /// Gives a new key and its chain. It goes on with the order that an earlier try has `proved`, until the
    /// authority says that this has failed.
    async fn fetch(
        &self,
        proved: &mut Option<Proved>,
        certificates: &Certificates,
    ) -> Result<String> {
        if let Some(Proved { order, .. }) = proved {
            match order.refresh().await {
                Ok(state) if state.status != OrderStatus::Invalid => {}
                Ok(_) => *proved = None,
                Err(instant_acme::Error::Api(problem)) if is_final(&problem) => *proved = None,
                Err(error) => return Err(error.into()),
            }
        }
        let Proved { order, key } = match proved {
            Some(earlier) => earlier,
            None => proved.insert(Proved {
                order: self.prove(certificates).await?,
                key: KeyPair::generate_for(&PKCS_ECDSA_P384_SHA384)?,
            }),
        };
        if order.state().status == OrderStatus::Ready {
            let mut request = CertificateParams::new([self.name.clone()])?;
            request.distinguished_name = DistinguishedName::new();
            order
                .finalize_csr(request.serialize_request(key)?.der())
                .await?;
        }
        let pem = key.serialize_pem() + &order.poll_certificate(&POLLING).await?;
        *proved = None;
        Ok(pem)
    }

    /// Opens an order, and answers its challenge.
    async fn prove(&self, certificates: &Certificates) -> Result<Order> {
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
                bail!(
                    "{problem}; check that port 443 of {} leads to this program",
                    self.name
                );
            }
            bail!("the order is {:?}", status?);
        }
        Ok(order)
    }

    /// An account that is unreadable, or that the authority no longer knows or has deactivated, is replaced. It holds nothing.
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
                    if is_of_kind(&problem, [":accountDoesNotExist", ":unauthorized"]) => {}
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

async fn wait(pause: Duration, why: &str) {
    let shown = humantime::format_duration(Duration::from_secs(pause.as_secs()));
    tracing::error!("cannot get a certificate: {why}. The next try is in {shown}");
    sleep(pause).await;
}

fn is_of_kind(problem: &Problem, kinds: [&str; 2]) -> bool {
    (problem.r#type.as_ref()).is_some_and(|it| kinds.iter().any(|kind| it.ends_with(kind)))
}

/// Whether asking again would not help.
fn is_final(problem: &Problem) -> bool {
    !is_of_kind(problem, [":rateLimited", ":serverInternal"])
}

fn show(pem: &[u8], certificates: &Certificates) -> Result<Renewal> {
    let renewal = renewal_of(pem)?;
    certificates.show_pem(pem).map(|()| renewal)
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

#[test]
fn a_new_certificate_is_due_by_the_date_and_not_at_once_under_a_wrong_one() {
    let days = |count: u64| Duration::from_secs(count * 24 * 3600);
    let day = |number| SystemTime::UNIX_EPOCH + days(number);
    let renewal = Renewal {
        due: day(60),
        third: days(30),
    };
    assert_eq!(renewal.left(Some(day(0)), day(59)), days(1));
    // The date was far ahead when it was obtained, and is then put right.
    assert_eq!(renewal.left(Some(day(900)), day(901)), days(29));
    assert_eq!(renewal.left(Some(day(900)), day(60)), days(0));
}
