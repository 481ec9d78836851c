//! Having the phrase that was just typed vouch for this server's key.
//!
//! After a loss at the host, a private group lets a device read only on its root key's word. A member who has only a
//! browser has that key at hand only while they sign in by phrase, so the page signs the word then.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use hearth_core::{Action, Claim, Did, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::phrase::{forged, signature};
use crate::Error;
use crate::api::Done;
use crate::views::CONFIRM_PATIENCE;
use crate::web::App;

/// What the root key is asked to sign.
#[derive(Serialize)]
pub(super) struct Wanted {
    epoch: u32,
    device: [u8; size_of::<PublicKey>()],
}

/// Its answer. That proves itself, so it needs no session.
#[derive(Deserialize)]
pub(super) struct Word {
    root: [u8; size_of::<PublicKey>()],
    signature: Vec<u8>,
}

impl App {
    /// There is nothing to sign unless the host has had a loss.
    pub(super) async fn wanted_word(&self, did: Did) -> Option<Wanted> {
        self.members.hear_of_epoch().await;
        let member = self.members.roster.read().get(did.as_str()).cloned()?;
        let epoch = self.link.lock().host.sure_epoch().filter(|it| *it > 1)?;
        let device = member.device.key.public().0;
        Some(Wanted { epoch, device })
    }
}

pub(super) async fn vouch(
    State(app): State<Arc<App>>,
    Json(word): Json<Word>,
) -> Result<Json<Done>, Error> {
    let (key, sig) = (PublicKey(word.root), signature(&word.signature)?);
    let did = Did::of(&key);
    let Wanted { epoch, device } = app.wanted_word(did).await.ok_or_else(forged)?;
    let message = Hash::of(&[b"hearth.devices.1\0", &epoch.to_be_bytes(), &device]);
    if !(Claim { key, message, sig }).holds() {
        return Err(forged());
    }
    let (devices, sig) = (vec![PublicKey(device)], sig.into());
    let vouch = Action::Vouch {
        epoch,
        devices,
        sig,
    };
    app.members.keep_vouch(did, vouch).await?;
    // So that their first page has their groups. Any that are slow get the word later.
    let groups = app.link.lock().memberships(&did);
    let tell = groups
        .iter()
        .map(|it| app.returner.send_vouch((it.group, did), Some(epoch)));
    tokio::time::timeout(CONFIRM_PATIENCE, join_all(tell))
        .await
        .ok();
    Ok(Json(Done {}))
}
