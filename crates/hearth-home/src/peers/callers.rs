//! A member's own devices that dial this server, and that it cannot dial.
//!
//! Such a *caller* may hold edits that are nowhere else. So it is remembered on disk, and `flush` has it
//! [nudged](super::nudging) and waits for its next sync.

use std::collections::HashMap;
use std::time::Duration;

use hearth_client::peer::Peer;
use hearth_core::{Did, PublicKey};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Peers;
use crate::Error;
use crate::api::{AwaitDevices, AwaitedDevices};
use crate::members::Member;
use crate::store::peers;
use crate::views::CONFIRM_PATIENCE;

/// When each caller began its last sync that ended well.
pub(super) type Calls = watch::Sender<HashMap<(Did, PublicKey), Instant>>;

impl Peers {
    pub(super) async fn note_caller(&self, peer: Peer) -> Result<(), Error> {
        let known = self.db.read(move |db| peers::callers(db, &peer.did));
        match known.await?.contains(&peer.key) {
            true => Ok(()),
            false => {
                self.db
                    .write_urgently(move |db| peers::add_caller(db, peer))
                    .await
            }
        }
    }

    pub(super) fn note_call(&self, peer: Peer, began: Instant) {
        self.calls.send_modify(|calls| {
            let last = calls.entry((peer.did, peer.key)).or_insert(began);
            *last = began.max(*last);
        });
    }

    pub(crate) async fn await_devices(
        &self,
        member: &Member,
        AwaitDevices { wait_ms }: AwaitDevices,
    ) -> Result<AwaitedDevices, Error> {
        let (did, began, mut calls) = (member.did, Instant::now(), self.calls.subscribe());
        let mut unsynced = self.db.read(move |db| peers::callers(db, &did)).await?;
        member.news.send_if_modified(|()| !unsynced.is_empty());
        let all_have_called = calls.wait_for(|calls| {
            unsynced.retain(|key| calls.get(&(did, *key)) < Some(&began));
            unsynced.is_empty()
        });
        let wait = Duration::from_millis(wait_ms.into()).max(CONFIRM_PATIENCE);
        drop(timeout(wait, all_have_called).await);
        Ok(AwaitedDevices { unsynced })
    }
}
