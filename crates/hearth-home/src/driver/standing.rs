//! Making the [`Inquiry`](hearth_client::home::Inquiry) into where a member stands.

use super::Driver;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::home::{Finding, INQUIRIES_AT_ONCE};
use hearth_core::{Device, Did, GroupId};
use tokio::time::sleep;

/// The pause between two rounds of asking about the devices of a shared server.
const CHECK_PAUSE: Duration = Duration::from_secs(5);
/// The most that are asked about in a second.
const CHECKS_PER_SECOND: usize = 100;

impl Driver {
    /// Finds the members whose device is revoked in a group that this server does not follow, for ever.
    pub(crate) async fn keep_checking_devices(self: Arc<Self>) {
        loop {
            sleep(CHECK_PAUSE).await;
            let admitted = Vec::from_iter(self.link.lock().admitted_members());
            for some in admitted.chunks(CHECKS_PER_SECOND) {
                let checks = stream::iter(some.to_vec())
                    .for_each_concurrent(INQUIRIES_AT_ONCE, |it| self.clone().check_device(it));
                tokio::join!(checks, sleep(Duration::from_secs(1)));
            }
        }
    }

    async fn check_device(self: Arc<Self>, (did, group): (Did, GroupId)) {
        let Some((inquiry, device)) = self.link.lock().inquiry_anew(group, &did) else {
            return;
        };
        if let Finding::Refused(_) = inquiry.hear(self.link.call(&device, inquiry.question()).await)
        {
            for group in self.link.lock().doubt_device(did) {
                tokio::spawn(self.clone().check_standings(group));
            }
            self.link.unsaved.notify_one();
            self.link.changed.notify_waiters();
        }
    }

    /// Asks for those who await admission to a group, so that they can read offline.
    pub(crate) async fn check_standings(self: Arc<Self>, group: GroupId) {
        let next = || self.link.lock().next_inquiries(group);
        while let Some(waiting) = next() {
            let check = |device| self.check_standing(device, group);
            stream::iter(&waiting)
                .for_each_concurrent(INQUIRIES_AT_ONCE, check)
                .await;
        }
    }

    /// Asks for one member, if their standing is in doubt.
    pub(crate) async fn check_standing(&self, device: &Device, group: GroupId) {
        let did = device.author;
        let Some(inquiry) = self.link.lock().inquiry(group, device) else {
            return;
        };
        let mut finding = Finding::Incomplete(inquiry);
        while let Finding::Incomplete(inquiry) = finding {
            finding = inquiry.hear(self.link.call(device, inquiry.question()).await);
        }
        let mut link = self.link.lock();
        match finding {
            Finding::Confirmed {
                place,
                row,
                admitted,
            } => link.hear_standing(group, did, place, row.as_ref(), admitted),
            Finding::Refused(problem) => link.hear_refusal(group, did, &problem),
            Finding::Incomplete(_) | Finding::Nothing => return,
        }
        self.link.unsaved.notify_one();
        self.link.changed.notify_waiters();
    }
}
