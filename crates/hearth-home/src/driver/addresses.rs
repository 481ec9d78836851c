//! Which addresses have shown that they are the host's.
//!
//! The connection refuses another host's key, but it dials a spare address only when the one in use
//! fails. Until then a member would believe that their edits reach whatever is there. So each address
//! that is given for the first time is asked for its key, and dropped if that is another's.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use hearth_client::Address;
use hearth_core::PublicKey;
use hearth_core::backoff::Backoff;
use hearth_core::wire::ServerMessage;
use tokio::time::{sleep, timeout};

use super::Driver;
use crate::link::{Link, Note};

/// How long an address has to say hello, and the pause before each try.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Backoff = Backoff::new(500, 600_000);

impl Driver {
    /// Asks each of these addresses until it has shown a key.
    pub(crate) async fn check_addresses(self: Arc<Self>, new: Vec<Address>) {
        join_all(new.iter().map(|address| self.check_address(address))).await;
    }

    async fn check_address(&self, address: &Address) {
        for tries in 0.. {
            sleep(Duration::from_millis(PAUSE.ms(tries))).await;
            // Until some address works, the connection dials each and says what is wrong.
            let reached = self.link.lock().addresses.reached.clone();
            match reached {
                None => continue,
                Some(reached) if reached == address.to_string() => return,
                Some(_) => {}
            }
            if let Ok(Some(key)) = timeout(PATIENCE, self.key_at(address)).await {
                return self.link.lock().judge_address(address.to_string(), key);
            }
        }
    }

    async fn key_at(&self, address: &Address) -> Option<PublicKey> {
        let network = self.link.lock().network().clone();
        let first = network.open(address).await.ok()?.next().await?.ok()?;
        match ServerMessage::decode(first.as_payload()).ok()?? {
            ServerMessage::Hello(hello) => Some(hello.host),
            _ => None,
        }
    }
}

impl Link {
    fn judge_address(&mut self, address: String, key: PublicKey) {
        if self.host.key != Some(key) {
            tracing::error!(
                "{address} is dropped, since it belongs to the host {key}; give that host a personal \
                 server of its own with --home"
            );
            self.host.servers.retain(|it| *it != address);
            self.notes.push(Note::Host(self.host.clone()));
            self.addresses.foreign.push(address);
        }
    }
}
