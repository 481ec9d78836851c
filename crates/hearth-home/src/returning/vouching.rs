//! Giving a group the root key's word for a member's devices, which it wants after a loss.
//!
//! A server that has the root key gives it for itself, for the devices that its member has named since, and for those
//! whose revocation it would know of. It would not if it [slept](crate::link::Vigil) through a loss, has a [gap](gaps), or
//! has yet to [meet](unmet) a third device. Any other server gives the word that it has kept, if any.

use std::sync::Arc;

use hearth_core::wire::ProblemCode;
use hearth_core::{Action, Device, Did, PublicKey, limits};
use rusqlite::Connection;

use super::attesting::PAUSE;
use super::{Pair, Returner};
use crate::Error;
use crate::store::gaps::{self, Subject};
use crate::store::{members, settings, unmet};

impl Returner {
    /// Notes that this server is running, for ever.
    pub(crate) async fn keep_vigil(self: Arc<Self>) {
        loop {
            self.link.lock().vigil.look(hearth_client::now_ms());
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Gives a group what word there is for devices that it lacks one for. Says whether nothing is left to give.
    pub(crate) async fn send_vouch(&self, pair: Pair, epoch: Option<u32>) -> Result<bool, Error> {
        let (group, author) = pair;
        let device = self.link.lock_in(epoch)?.devices.get(&author).cloned();
        let Some((device, of)) = device.zip(epoch.filter(|it| *it > 1)) else {
            return Ok(true);
        };
        let root = self.keys.load(author.root_key()?)?.map(|it| it.key());
        let named = self.members.vouched_for(author, of).await?;
        match root.is_some() || named.contains(&device.key.public()) {
            true => self.link.lock_in(epoch)?.returns.wordless.remove(&author),
            false => self.link.lock_in(epoch)?.returns.wordless.insert(author),
        };
        if root.is_none() && named.is_empty() {
            return Ok(true);
        }
        let found = match self.members.vouched_in(&device, group).await {
            Ok(found) => found,
            Err(problem) if problem.error == ProblemCode::NotFound => return Ok(true),
            _ => return Ok(false),
        };
        let (trusted, used) = found.devices.map(|it| (it.trusted, it.used)).unzip();
        let word = match root {
            Some(root) => {
                let mut found = self
                    .beyond_doubt(&device, of, used.unwrap_or_default())
                    .await?;
                let trusted = self.trusted_devices(&device, of, &named).await?;
                found.retain(|it| !trusted.contains(it) && !named.contains(it));
                found.truncate(limits::REPORTED_DEVICES.saturating_sub(named.len()));
                // The groups whose logs do not name these get the word too.
                if !found.is_empty() {
                    self.members.vouch_for(&root, &found).await?;
                }
                let devices = trusted.into_iter().chain(found);
                let devices = devices.take(limits::REPORTED_DEVICES).collect();
                Some(Action::vouch(&root, of, devices))
            }
            None => self.db.read(move |db| settings::vouch(db, author)).await?,
        };
        let Some(ref word @ Action::Vouch { ref devices, .. }) = word else {
            return Ok(true);
        };
        // A restored server asks every group before it syncs with another device, even one that keeps nothing from that.
        let may_be_asked = !named.is_empty() && self.unrevoked_devices(author).await?.len() > 1;
        let known = found.vouched.or(trusted.filter(|_| may_be_asked));
        if known.is_none_or(|known| devices.iter().all(|it| known.contains(it))) {
            return Ok(true);
        }
        (self.tell_host(pair, epoch, vec![(word.clone(), Vec::new())])).await
    }

    /// This device, and those of its member's others that have been `named` or are beyond doubt.
    async fn trusted_devices(
        &self,
        this: &Device,
        epoch: u32,
        named: &[PublicKey],
    ) -> Result<Vec<PublicKey>, Error> {
        let did = this.author;
        let known = self.unrevoked_devices(did).await?;
        let known = self.beyond_doubt(this, epoch, known).await?;
        let revoked = self.db.read(move |db| members::revoked(db, &did)).await?;
        let mut trusted = vec![this.key.public()];
        for key in named.iter().chain(&known) {
            if !trusted.contains(key) && revoked.iter().all(|it| it.0 != *key) {
                trusted.push(*key);
            }
        }
        Ok(trusted)
    }

    /// Those of `keys` that are not revoked, and whose revocation this server would know of.
    async fn beyond_doubt(
        &self,
        this: &Device,
        epoch: u32,
        keys: Vec<PublicKey>,
    ) -> Result<Vec<PublicKey>, Error> {
        if self.link.lock().host.slept_through_loss {
            return Ok(Vec::new());
        }
        let (did, this) = (this.author, this.key.public());
        let keep_sound = move |db: &Connection| {
            let (unmet, mut sound) = (unmet::devices(db, &did)?, Vec::new());
            for key in keys {
                let is_doubted = unmet.iter().any(|it| ![key, this].contains(it))
                    || members::is_revoked(db, &did, key)?
                    || gaps::doubts(db, &did, Some(epoch), Subject::Device(key))?;
                sound.extend((!is_doubted).then_some(key));
            }
            Ok(sound)
        };
        self.db.read(keep_sound).await
    }

    /// The member's devices that are not known to be revoked, beginning with this one.
    pub(super) async fn unrevoked_devices(&self, did: Did) -> Result<Vec<PublicKey>, Error> {
        let known = self.db.read(move |db| members::devices(db, &did)).await?;
        let own = (self.link.lock().devices.get(&did)).map(|it| it.key.public());
        let others = known.iter().filter(|it| !it.revoked && Some(it.key) != own);
        let keys = own.into_iter().chain(others.map(|it| it.key));
        Ok(keys.take(limits::REPORTED_DEVICES).collect())
    }
}
