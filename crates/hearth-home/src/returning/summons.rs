//! Finding the seals that wait for this device in groups that it has never heard of.
//!
//! A seal waits for every device that a member's report names, and for the one with their root key. A member
//! who has only this device has no such group.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::Device;
use hearth_core::wire::call::ListGroups;
use tokio::time::{Instant, sleep};

use super::Returner;
use super::attesting::PAUSE;
use crate::Error;
use crate::link::Link;
use crate::store::members;

/// The longest pause between two questions. A new connection or epoch begins with [`PAUSE`].
const LONGEST_PAUSE: Duration = Duration::from_secs(1800);

impl Returner {
    /// Asks a host that has had a loss which seals wait for the devices here, ever more rarely, for ever.
    pub(crate) async fn keep_heeding_summons(self: Arc<Self>) {
        let mut since = Instant::now();
        loop {
            let epoch = self.link.lock().host.epoch;
            let pause = (since.elapsed() / 4).clamp(PAUSE, LONGEST_PAUSE);
            let is_new = |link: &mut Link| {
                (link.trouble().is_some() || link.host.epoch != epoch).then_some(())
            };
            if self
                .link
                .until(Instant::now() + pause, is_new)
                .await
                .is_some()
            {
                sleep(PAUSE).await;
                since = Instant::now();
                continue;
            }
            let devices = {
                let link = self.link.lock();
                let may_ask = epoch > Some(1);
                Vec::from_iter(link.devices.values().filter(|_| may_ask).cloned())
            };
            for device in devices {
                if let Err(error) = self.heed_summons(device).await {
                    tracing::debug!("no word of seals for now: {error}");
                }
            }
        }
    }

    async fn heed_summons(&self, device: Device) -> Result<(), Error> {
        let (did, key) = (device.author, device.key.public());
        let root = self.keys.load(did.root_key()?)?;
        let known = self.db.read(move |db| members::devices(db, &did)).await?;
        if root.is_some() && known.iter().all(|it| it.key == key) {
            return Ok(());
        }
        for asker in [device]
            .into_iter()
            .chain(root.map(|it| Device::root(it.key())))
        {
            let question = ListGroups {
                own: true,
                awaiting: true,
                ..ListGroups::default()
            };
            let found = self.link.call(&asker, question).await;
            for it in found
                .map_err(|it| Error::Unavailable(it.to_string()))?
                .groups
            {
                self.link.lock().returns.hurry((it.group, did));
                self.link.changed.notify_waiters();
            }
        }
        Ok(())
    }
}
