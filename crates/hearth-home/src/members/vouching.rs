//! Keeping the root key's word for a device, where that key is only lent by a phrase.
//!
//! After a loss, a private group wants that word before the device reads it. It is kept for the groups that ask later.

use std::time::Duration;

use hearth_core::{Action, Did, PublicKey, SecretKey, limits};
use tokio::time::Instant;

use super::Members;
use crate::Error;
use crate::link::Link;
use crate::store::settings;

/// How long a new server waits for its host's greeting.
const PATIENCE: Duration = Duration::from_secs(10);

impl Members {
    /// Has `root` vouch for `keys` too, if the host has had a loss, and plans to tell the member's groups.
    pub(crate) async fn vouch_for(
        &self,
        root: &SecretKey,
        keys: &[PublicKey],
    ) -> Result<(), Error> {
        let (did, epoch) = (Did::of(&root.public()), self.link.lock().host.sure_epoch());
        let Some(epoch) = epoch.filter(|it| *it > 1) else {
            return Ok(());
        };
        let mut devices = keys.to_vec();
        let earlier = self.vouched_for(did, epoch).await?;
        devices.extend(earlier.into_iter().filter(|it| !keys.contains(it)));
        devices.truncate(limits::REPORTED_DEVICES);
        self.keep_vouch(did, Action::vouch(root, epoch, devices))
            .await
    }

    /// The devices in the word that is kept, if that is for `epoch`.
    pub(crate) async fn vouched_for(&self, did: Did, epoch: u32) -> Result<Vec<PublicKey>, Error> {
        let kept = self.db.read(move |db| settings::vouch(db, did)).await?;
        if let Some(Action::Vouch {
            epoch: of, devices, ..
        }) = kept
            && of == epoch
        {
            return Ok(devices);
        }
        Ok(Vec::new())
    }

    /// Keeps a word that the member's root key has signed, and plans to tell their groups.
    pub(crate) async fn keep_vouch(&self, did: Did, vouch: Action) -> Result<(), Error> {
        (self
            .db
            .write(move |db| settings::set_vouch(db, did, &vouch)))
        .await?;
        self.tell_groups_again(did);
        Ok(())
    }

    /// Plans a round in each of a member's groups, since there may be more to tell them after a loss.
    pub(crate) fn tell_groups_again(&self, did: Did) {
        let mut link = self.link.lock();
        for it in link.memberships(&did) {
            link.returns.hurry((it.group, did));
        }
        self.link.changed.notify_waiters();
    }

    /// Waits a while for a new server to hear of its host's epoch.
    pub(crate) async fn hear_of_epoch(&self) {
        let is_known = |link: &mut Link| {
            (link.host.epoch.is_some() || link.has_failed_to_connect()).then_some(())
        };
        if !self.link.lock().host.servers.is_empty() {
            self.link.until(Instant::now() + PATIENCE, is_known).await;
        }
    }
}
