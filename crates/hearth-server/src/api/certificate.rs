//! The certificate that clients are shown, which SIGHUP reads again.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_seconds;
use parking_lot::RwLock;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{ClientHello, ResolvesServerCert, ServerConfig};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_blocking;
use x509_cert::der::{AnyRef, Decode};

use crate::credentials;

/// What a listener shows to clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// A PEM file with the certificate chain.
    pub certificate: PathBuf,
    /// A PEM file with its private key.
    pub key: PathBuf,
}

/// What new connections are shown.
#[derive(Debug)]
struct Shown(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for Shown {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// Ends clients' TLS with these files. It must be called inside the runtime that is to serve.
pub fn server_config(tls: &Tls) -> Result<ServerConfig> {
    let hangups = signal(SignalKind::hangup())?;
    let certified = read(tls)?;
    // This is no reason not to start: a node's shards need it, and its clock may be what is wrong.
    if let Err(error) = ensure_in_date(tls, &certified) {
        tracing::error!("{error:#}; clients will refuse it");
    }
    let shown = Arc::new(Shown(RwLock::new(certified.into())));
    tokio::spawn(keep_renewing(tls.clone(), Arc::downgrade(&shown), hangups));
    config_showing(shown)
}

/// The same with one text that holds a key and its chain.
pub fn fixed_server_config(pem: &[u8]) -> Result<ServerConfig> {
    let (chain, key) = (
        hearth_client::certificates_in(pem)?,
        PrivateKeyDer::from_pem_slice(pem)?,
    );
    let certified = CertifiedKey::from_der(chain, key, &credentials::provider())?;
    config_showing(Arc::new(Shown(RwLock::new(certified.into()))))
}

fn config_showing(shown: Arc<Shown>) -> Result<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(super::sealing::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(shown);
    // A greeting vouches for the session's secret, which in TLS 1.2 is unique only with this (RFC 7627).
    config.require_ems = true;
    Ok(config)
}

async fn keep_renewing(tls: Tls, shown: Weak<Shown>, mut hangups: Signal) {
    while hangups.recv().await.is_some()
        && let Some(shown) = shown.upgrade()
    {
        let files = tls.clone();
        let read = spawn_blocking(move || sound_certificate(&files)).await;
        match read.unwrap_or_else(|error| Err(error.into())) {
            Ok(certified) => {
                *shown.0.write() = certified.into();
                tracing::info!("read the certificate again");
            }
            Err(error) => tracing::error!("{error:#}; keeping the old certificate"),
        }
    }
}

/// Reads a certificate and its key, and refuses them unless they fit and are valid now.
pub(crate) fn sound_certificate(tls: &Tls) -> Result<CertifiedKey> {
    let certified = read(tls)?;
    ensure_in_date(tls, &certified)?;
    ensure!(
        certified.cert.iter().all(|it| AnyRef::from_der(it).is_ok()),
        "a link of the chain in {} is not whole",
        tls.certificate.display()
    );
    Ok(certified)
}

fn read(tls: &Tls) -> Result<CertifiedKey> {
    let chain = std::fs::read(&tls.certificate)
        .and_then(|pem| hearth_client::certificates_in(&pem))
        .with_context(|| format!("cannot read the certificate {}", tls.certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(&tls.key)
        .with_context(|| format!("cannot read the key {}", tls.key.display()))?;
    CertifiedKey::from_der(chain, key, &credentials::provider())
        .context("the certificate and key in [tls] do not belong together")
}

/// Only the server's own certificate is judged: clients may pass by a chain's expired links.
fn ensure_in_date(tls: &Tls, certified: &CertifiedKey) -> Result<()> {
    let path = tls.certificate.display();
    let certificate = x509_cert::Certificate::from_der(certified.end_entity_cert()?)
        .with_context(|| format!("cannot read the dates of the certificate {path}"))?;
    let validity = certificate.tbs_certificate().validity();
    let [from, until] = [validity.not_before, validity.not_after]
        .map(|time| SystemTime::UNIX_EPOCH + time.to_unix_duration());
    let now = SystemTime::now();
    ensure!(
        now <= until,
        "the certificate {path} expired at {}",
        format_rfc3339_seconds(until)
    );
    ensure!(
        from <= now,
        "the certificate {path} is not valid before {}",
        format_rfc3339_seconds(from)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::mpsc;
    use std::time::Duration;

    use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};
    use rustix::process::{Signal, getpid, kill_process};

    use super::*;

    #[test]
    fn a_certificate_that_hangs_holds_up_no_thread_that_serves() {
        let folder = tempfile::tempdir().unwrap();
        let [certificate, key] = ["tls.pem", "tls.key"].map(|it| folder.path().join(it));
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        fs::write(&certificate, made.cert.pem()).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        let (tls, (done, has_gone_on)) = (Tls { certificate, key }, mpsc::channel());
        let serve = async move {
            let _config = server_config(&tls).unwrap();
            fs::remove_file(&tls.certificate).unwrap();
            mkfifoat(CWD, &tls.certificate, Mode::RWXU).unwrap();
            kill_process(getpid(), Signal::HUP).unwrap();
            // This succeeds only while another thread waits to read.
            let flags = OFlags::WRONLY | OFlags::NONBLOCK;
            while open(&tls.certificate, flags, Mode::empty()).is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            done.send(()).unwrap();
        };
        let mut one_thread = tokio::runtime::Builder::new_current_thread();
        std::thread::spawn(move || one_thread.enable_all().build().unwrap().block_on(serve));
        has_gone_on.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
