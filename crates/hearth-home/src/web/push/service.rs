//! Handing a notice to a push service. A member chooses its address, so it is dialled only through the
//! fence, and no redirect is followed.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::Uri;
use hearth_client::{Address, Dial, SystemRoots};
use hearth_core::Invalid;
use tokio::sync::Semaphore;
use ureq::Agent;
use ureq::config::Config;
use ureq::tls::{Certificate, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use super::retry::Delivery;
use super::sealing::{Sender, seal};
use crate::Error;
use crate::api::Subscription;
use crate::fence::Fence;
use crate::home::Home;
use crate::web::sessions::now_ms;

const ENDPOINT_BYTES: usize = 2048;
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a service keeps a notice for a phone that is off.
const KEPT_SECONDS: u32 = 24 * 3600;

/// Each request takes a thread.
static UNDER_WAY: Semaphore = Semaphore::const_new(64);
static TLS: SystemRoots<TlsConfig> = SystemRoots::new(|roots| {
    TlsConfig::builder()
        .root_certs(
            roots
                .iter()
                .map(|it| Certificate::from_der(it).to_owned())
                .into(),
        )
        .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .build()
});

/// Refuses an address that would never be dialled.
pub(super) async fn check(endpoint: &str, fence: &Fence) -> Result<(), Error> {
    Invalid::within(
        "a push address's length in bytes",
        endpoint.len(),
        ENDPOINT_BYTES,
    )?;
    let origin = origin_of(endpoint).ok_or(Invalid::Syntax("a push service's https address"))?;
    match Dial::resolve(fence, &origin.parse::<Address>()?).await {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Err(Error::Forbidden(format!(
                "the push service {origin} is not on the open internet, so it is never dialled"
            )))
        }
        _ => Ok(()),
    }
}

fn origin_of(endpoint: &str) -> Option<String> {
    let uri: Uri = endpoint.parse().ok()?;
    let authority = uri
        .authority()
        .filter(|_| uri.scheme_str() == Some("https"))?;
    Some(format!("https://{authority}"))
}

pub(super) async fn deliver(
    home: &Home,
    sender: &Sender,
    to: &Subscription,
    text: &[u8],
) -> Delivery {
    let (Some(origin), Some(body)) = (origin_of(&to.endpoint), seal(to, text)) else {
        return Delivery::Refused;
    };
    let authorization = sender.authorization(&origin, home.site.origin(), now_ms());
    let (endpoint, fence) = (to.endpoint.clone(), home.peers.fence());
    let turn = UNDER_WAY.acquire().await;
    let send = move || {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .tls_config(TLS.get());
        let config = config
            .http_status_as_error(false)
            .timeout_global(Some(PATIENCE))
            .build();
        let reply = Agent::with_parts(config, DefaultConnector::default(), fence)
            .post(endpoint)
            .header("authorization", authorization)
            .header("content-encoding", "aes128gcm")
            .header("ttl", KEPT_SECONDS)
            .send(&body);
        drop(turn);
        let delivery = reply.as_ref().map_or(Delivery::UNANSWERED, |reply| {
            let retry_after = reply.headers().get("retry-after");
            let retry_after = retry_after.and_then(|it| it.to_str().ok());
            Delivery::of(reply.status().as_u16(), retry_after, SystemTime::now())
        });
        if delivery != Delivery::Taken {
            let failure = reply.map(|it| it.status());
            tracing::warn!("the push service {origin} did not take a notice: {failure:?}");
        }
        delivery
    };
    tokio::task::spawn_blocking(send)
        .await
        .unwrap_or(Delivery::UNANSWERED)
}

impl Resolver for Fence {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let found = DefaultResolver::default().resolve(uri, config, timeout)?;
        match found.iter().all(|it| self.admits(*it)) {
            true => Ok(found),
            false => Err(ureq::Error::Io(ErrorKind::PermissionDenied.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_checked_again_when_it_is_dialled() {
        let neighbour = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        neighbour.set_nonblocking(true).unwrap();
        let config = Agent::config_builder()
            .proxy(None)
            .timeout_global(Some(PATIENCE))
            .build();
        let agent = Agent::with_parts(config, DefaultConnector::default(), Fence::default());
        assert!(
            agent
                .get(format!("http://{}", neighbour.local_addr().unwrap()))
                .call()
                .is_err()
        );
        assert_eq!(
            neighbour.accept().unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
    }
}
