//! Giving a private group the root key's word for a member's devices, which it wants after a loss.
//!
//! A server that has the root key gives it for every device that it does not know to be revoked, unless it has a
//! [gap](gaps). Any other gives the word that it has kept, if any.

use hearth_core::wire::ProblemCode;
use hearth_core::{Action, Device, Did, PublicKey, limits};

use super::{Pair, Returner};
use crate::Error;
use crate::store::gaps::{self, Subject};
use crate::store::{members, settings};

impl Returner {
    /// Gives a group what word there is for devices that it lacks one for. Says whether nothing is left to give.
    pub(crate) async fn send_vouch(&self, pair: Pair, epoch: Option<u32>) -> Result<bool, Error> {
        let (group, author) = pair;
        let device = self.link.lock_in(epoch)?.devices.get(&author).cloned();
        let Some((device, of)) = device.zip(epoch.filter(|it| *it > 1)) else {
            return Ok(true);
        };
        let word = match self.keys.load(author.root_key()?)? {
            Some(root) => {
                let devices = self.trusted_devices(&device, of).await?;
                Some(Action::vouch(&root.key(), of, devices))
            }
            None => self.db.read(move |db| settings::vouch(db, author)).await?,
        };
        let names_this_device = matches!(&word, Some(Action::Vouch { epoch, devices, .. })
            if *epoch == of && devices.contains(&device.key.public()));
        match names_this_device {
            true => self.link.lock_in(epoch)?.returns.wordless.remove(&author),
            false => self.link.lock_in(epoch)?.returns.wordless.insert(author),
        };
        let Some(ref word @ Action::Vouch { ref devices, .. }) = word else {
            return Ok(true);
        };
        let vouched = match self.members.vouched_in(&device, group).await {
            Ok(vouched) => vouched,
            Err(problem) if problem.error == ProblemCode::NotFound => None,
            _ => return Ok(false),
        };
        if vouched.is_none_or(|known| devices.iter().all(|it| known.contains(it))) {
            return Ok(true);
        }
        (self.tell_host(pair, epoch, vec![(word.clone(), Vec::new())])).await
    }

    /// This device, and those of its member's others whose revocation it would know of.
    async fn trusted_devices(&self, this: &Device, epoch: u32) -> Result<Vec<PublicKey>, Error> {
        let (did, this) = (this.author, this.key.public());
        let unrevoked = self.unrevoked_devices(did).await?;
        let keep_trusted = move |db: &_| {
            let mut trusted = Vec::new();
            for key in unrevoked {
                if key == this || !gaps::doubts(db, &did, Some(epoch), Subject::Device(key))? {
                    trusted.push(key);
                }
            }
            Ok(trusted)
        };
        self.db.read(keep_trusted).await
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
