//! Handing a notice to a push service. A member chooses its address, so it is dialled only through the
//! fence, and no redirect is followed.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::Uri;
use hearth_client::{Address, Dial, SystemRoots, connect, first_to_answer};
use hearth_core::Invalid;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use ureq::Agent;
use ureq::tls::{Certificate, TlsConfig};
use ureq::unversioned::transport::{Connector, RustlsConnector};

use super::dialled::Dialled;
use super::retry::Delivery;
use super::sealing::{Sender, seal};
use crate::Error;
use crate::api::Subscription;
use crate::fence::Fence;
use crate::web::App;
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
    app: &App,
    sender: &Sender,
    to: &Subscription,
    text: &[u8],
) -> Delivery {
    let (Some(origin), Some(body)) = (origin_of(&to.endpoint), seal(to, text)) else {
        return Delivery::Refused;
    };
    let authorization = sender.authorization(&origin, app.site.origin(), now_ms());
    let (endpoint, turn) = (to.endpoint.clone(), UNDER_WAY.acquire().await);
    let dialled = match dial(&origin, &app.reach.fence).await {
        Ok(dialled) => dialled,
        Err(error) => {
            tracing::warn!("the push service {origin} did not take a notice: {error}");
            return Delivery::UNANSWERED;
        }
    };
    let send = move || {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .tls_config(TLS.get());
        let config = config
            .http_status_as_error(false)
            .timeout_global(Some(PATIENCE))
            .build();
        let reply = Agent::with_parts(
            config,
            dialled.clone().chain(RustlsConnector::default()),
            dialled,
        )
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

async fn dial(origin: &str, fence: &Fence) -> io::Result<Dialled> {
    let Address { host, port, .. } = origin.parse().map_err(io::Error::other)?;
    let dial = async {
        let admitted = fence.addresses_at(&host, port).await?;
        first_to_answer(admitted.into_iter().map(|it| connect(it, None))).await
    };
    Dialled::new(timeout(PATIENCE, dial).await??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_is_checked_again_when_it_is_dialled() {
        let neighbour = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        neighbour.set_nonblocking(true).unwrap();
        let origin = format!("https://{}", neighbour.local_addr().unwrap());
        let refusal = dial(&origin, &Fence::default()).await.unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::PermissionDenied);
        assert_eq!(
            neighbour.accept().unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
    }
}
