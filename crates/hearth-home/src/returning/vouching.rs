//! Giving a group the root key's word for a member's devices, which it wants after a loss.
//!
//! A server that has the root key gives it for itself, for the devices that its member has named since, and for those
//! whose revocation it would know of. It would not if it [slept](crate::link::Vigil) through a loss, has a [gap](gaps), or
//! has yet to [meet](unmet) a third device. Any other server gives the word that it has kept, if any.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::now_ms;
use hearth_core::backoff::Backoff;
use hearth_core::wire::ProblemCode;
use hearth_core::{Action, Device, Did, PublicKey, Standing, limits};
use rusqlite::Connection;
use tokio::time::{Instant, sleep};

use super::attesting::PAUSE;
use super::{Pair, Returner};
use crate::Error;
use crate::link::Link;
use crate::store::gaps::{self, Subject};
use crate::store::settings::Host;
use crate::store::{members, settings, unmet};

/// The pause before the host is asked again for its list of revoked devices.
const RETRY: Backoff = Backoff::new(200, 10_000);

impl Returner {
    /// Notes that this server is running, and asks what it has missed after each start or sleep, for ever.
    pub(crate) async fn keep_vigil(self: Arc<Self>) {
        let beat = async {
            loop {
                self.link.lock().vigil.look(now_ms());
                sleep(PAUSE).await;
            }
        };
        let catch_up = async {
            let mut failures = 0;
            loop {
                let is_due = |link: &mut Link| {
                    let epoch = link.host.epoch.filter(|_| link.trouble().is_none());
                    epoch.filter(|_| !link.vigil.look(now_ms()))
                };
                let Some(epoch) = self.link.until(Instant::now() + PAUSE, is_due).await else {
                    continue;
                };
                let asked_ms = now_ms();
                if self.hear_all_revocations(epoch).await.is_ok() {
                    self.link.lock().vigil.hear(asked_ms, now_ms());
                    failures = 0;
                } else {
                    sleep(Duration::from_millis(RETRY.ms(failures))).await;
                    failures += 1;
                }
            }
        };
        tokio::join!(beat, catch_up);
    }

    /// Notes the revoked devices of the members whose root keys are here. It fails unless the host was still in `epoch` then.
    async fn hear_all_revocations(&self, epoch: u32) -> Result<(), Error> {
        let mut residents = Vec::from_iter(self.members.roster.read().iter().cloned());
        residents.retain(|it| self.members.identity(it).root_key_here);
        let mut witness = None;
        for member in residents {
            match self.members.hear_revocations(&member).await {
                Err(Error::Forbidden(_)) => continue,
                heard => heard?,
            }
            let mut groups = self.link.lock().memberships(&member.did).into_iter();
            let active = groups.find(|it| it.standing == Some(Standing::Active));
            witness = active.map(|it| (member, it.group)).or(witness);
        }
        // That list names no epoch, and a relay's greeting may be from before a loss.
        if let Some((member, group)) = witness {
            match self.members.vouched_in(&member.device, group).await {
                Ok(found) => self.link.lock().learn_epoch(Some(found.epoch)),
                Err(problem) if problem.error == ProblemCode::NotFound => {}
                Err(problem) => return Err(Error::Unavailable(problem.message)),
            }
        }
        self.link.lock_in(Some(epoch)).map(drop)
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
        // A group that keeps nothing from other devices is asked about them by a restored server. It may also come to keep
        // something, and this server would not notice that if it is trusted itself.
        let has_others = !named.is_empty() && self.unrevoked_devices(author).await?.len() > 1;
        let trusted = trusted.filter(|it| has_others || it.contains(&device.key.public()));
        let known = found.vouched.or(trusted);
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
        let (did, this) = (this.author, this.key.public());
        let could_not_hear =
            |host: &Host| host.slept_through_loss || host.unwatched_at_loss.contains(&did);
        if could_not_hear(&self.link.lock().host) {
            return Ok(Vec::new());
        }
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
